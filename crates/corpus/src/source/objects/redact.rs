//! Keeps the values of settings, which may be secrets, out of errors.

use std::{env, error::Error};

/// A shorter value, such as `true`, may be part of any sentence.
const SHORTEST_SECRET_BYTES: usize = 8;

/// The libraries quote a setting that they cannot use, and serde a part of it.
pub fn without_values(error: &(dyn Error + 'static)) -> String {
    let mut chain = std::iter::successors(Some(error), |&error| error.source());
    if let Some(json) = chain.find_map(|error| error.downcast_ref::<serde_json::Error>()) {
        let (line, column) = (json.line(), json.column());
        return format!(
            "the account's key is not the JSON that is expected, at line {line}, column {column}"
        );
    }
    let mut text = error.to_string();
    for (name, value) in env::vars_os() {
        let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
        let is_setting = ["AWS_", "GOOGLE_", "AZURE_"].iter().any(|prefix| name.starts_with(prefix));
        if is_setting && value.len() >= SHORTEST_SECRET_BYTES {
            let escaped = value.escape_debug().to_string();
            text = text.replace(&*value, &format!("${name}")).replace(&escaped, &format!("${name}"));
        }
    }
    text
}
