//! Which version of an object a reply is of.

use object_store::ObjectMeta;

use crate::{object_url::Store, source::Stamp};

/// Starts a version that is a time, where a web server gives no ETag that a request may depend on.
const BY_TIME: &str = "modified ";

/// An object's size and version. The ETag loses its quotes, which some stores give in a header but not in a listing.
pub fn stamp(meta: &ObjectMeta, store: Store) -> Stamp {
    // A bucket's listing may give base64 with no quotes, which can begin with any letters.
    let is_weak = |etag: &str| etag.starts_with(if store.is_web() { "W/" } else { "W/\"" });
    let version = match (meta.e_tag.as_deref(), meta.last_modified.timestamp()) {
        (Some(etag), _) if !is_weak(etag) => etag.trim_matches('"').into(),
        // The server gave no date. A weak ETag may stay the same when the bytes do not.
        (_, 0) => String::new(),
        (Some(weak), time) => format!("{BY_TIME}{time}\n{weak}"),
        (None, time) => format!("{BY_TIME}{time}"),
    };
    Stamp { bytes: meta.size, version: version.into() }
}

/// A new weak ETag is a reason to hash a file again, but not to refuse a read: each server of a site may have its own.
/// Apache's is weak for a file's first second, and then the same tag is strong.
pub fn may_be_one_version(known: &Stamp, found: &Stamp) -> bool {
    let [(own, weak), (other, other_weak)] = [known, found].map(|stamp| {
        let mut lines = stamp.version.splitn(2, |&byte| byte == b'\n');
        (lines.next().unwrap_or_default(), lines.next())
    });
    let is_weak_form_of =
        |weak: Option<&[u8]>, strong: &[u8]| weak.is_some_and(|it| it == [b"W/\"", strong, b"\""].concat());
    known.bytes == found.bytes
        && (own.is_empty()
            || own == other
            || is_weak_form_of(weak, other)
            || is_weak_form_of(other_weak, own))
}

/// The value of `If-Match` that asks for this version, if there is one.
pub fn condition_for(stamp: &Stamp) -> Option<String> {
    let etag = str::from_utf8(&stamp.version).ok()?;
    let is_strong = !etag.is_empty() && !etag.starts_with(BY_TIME) && !etag.contains(char::is_control);
    is_strong.then(|| format!("\"{etag}\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_etag_in_base64_is_not_weak_for_its_first_letters() {
        let version = |etag: &str| {
            let (location, last_modified, e_tag) =
                (Default::default(), Default::default(), Some(etag.into()));
            stamp(&ObjectMeta { location, last_modified, size: 1, e_tag, version: None }, Store::Google)
                .version
        };
        assert_eq!([version("W/q1Zg=="), version("\"W/q1Zg==\"")], [b"W/q1Zg=="; 2]);
        assert_eq!(version("W/\"q1Zg\""), b"");
    }
}
