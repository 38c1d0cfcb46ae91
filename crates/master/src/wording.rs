//! Text that several parts of the master put in their messages.

/// A caller's words end up in the record, so their length is ours to choose, and on terminals, which they must not steer.
pub fn clipped(text: String) -> String {
    let text = text.replace(char::is_control, " ");
    // Enough for two long paths and a remedy.
    if text.len() <= 1000 {
        return text;
    }
    // Half of a worker's name may be another's.
    let start: String = text.chars().take(1000).collect();
    format!("{} ...", start.rsplit_once(' ').map_or(&*start, |(words, _)| words))
}

/// The command that removes these members. Commands that print it put what they were given in the place of `RUN`.
pub fn removal_command<'a>(names: impl Iterator<Item = &'a String>, flag: &str) -> String {
    format!(
        "`reshuffle members RUN{flag} remove {}`",
        names.map(String::as_str).collect::<Vec<_>>().join(" ")
    )
}
