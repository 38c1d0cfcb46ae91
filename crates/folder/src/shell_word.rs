//! Paths in the commands that messages suggest.

use std::fmt::Display;

/// The text as a shell takes it for one word, and runs nothing of it.
pub fn shell_word(text: impl Display) -> String {
    let text = text.to_string();
    let is_plain =
        !text.is_empty() && text.chars().all(|it| it.is_alphanumeric() || "%+,-./:=@_".contains(it));
    if is_plain { text } else { format!("'{}'", text.replace('\'', r"'\''")) }
}
