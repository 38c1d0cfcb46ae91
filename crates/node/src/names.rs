//! Lists of workers, in lines for people.

/// "w0, w1, w2, w3, w4, w5 and 234 more"
pub fn some_of<'a>(mut names: impl Iterator<Item = &'a String>) -> String {
    let first = names.by_ref().take(6).map(String::as_str).collect::<Vec<_>>().join(", ");
    match names.count() {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}
