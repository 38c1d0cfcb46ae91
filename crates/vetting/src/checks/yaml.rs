//! Reads YAML as leniently as PyYAML, which writes and reads the lists of Hugging Face and Energon.

use serde::de::DeserializeOwned;
use serde_saphyr::{Budget, DuplicateKeyPolicy, NonFiniteFloatPolicy, Options};

/// PyYAML needs no space between a quote or a bracket and a comment. Here each such comment takes another pass.
const MAX_CLOSE_COMMENTS: usize = 100;

/// The limits on a text's length are lifted, since it is in memory already. Those on its depth and on what its aliases
/// expand to stay.
pub fn read<T: DeserializeOwned>(text: &[u8]) -> Option<T> {
    let (mut options, mut budget) = (Options::default(), Budget::default());
    for limit in [
        &mut budget.max_events,
        &mut budget.max_nodes,
        &mut budget.max_aliases,
        &mut budget.max_anchors,
        &mut budget.max_merge_keys,
    ] {
        *limit = usize::MAX;
    }
    budget.max_total_scalar_bytes += text.len();
    budget.enforce_alias_anchor_ratio = false;
    options.budget = Some(budget);
    options.duplicate_keys = DuplicateKeyPolicy::LastWins;
    options.non_finite_float_policy = NonFiniteFloatPolicy::PassThrough;
    let mut text = String::from_utf8_lossy(text);
    for _ in 0..=MAX_CLOSE_COMMENTS {
        let place = match serde_saphyr::from_str_with_options(&text, options.clone()) {
            Ok(value) => return Some(value),
            Err(error) => error.location()?,
        };
        let line: usize =
            text.split_inclusive('\n').take(place.line().checked_sub(1)? as usize).map(str::len).sum();
        let (column, _) = text[line..]
            .char_indices()
            .nth(place.column().checked_sub(1)? as usize)
            .filter(|it| it.1 == '#')?;
        text.to_mut().insert(line + column, ' ');
    }
    None
}
