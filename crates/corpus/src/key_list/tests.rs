use super::*;

fn keys_in(text: &[u8]) -> Result<Vec<Vec<u8>>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    let mut keys = Vec::new();
    let take = |listed: super::Listed| {
        keys.push(listed.key.to_vec());
        Ok(())
    };
    let read = KeyList::open("--keys", file.path()).and_then(|mut list| list.read(take));
    read.map(|()| keys).map_err(|error| error.to_string())
}

#[test]
fn odd_keys_stay_on_one_line() {
    assert_eq!(quoted(b"a\n\"b\xff"), r#""a\n\"b\udcff""#);
}

#[test]
fn keys_are_read_back_bare_or_quoted() {
    let odd = &b"a\n\t\"\xc3\xa9\x80\xff"[..];
    let text = format!("x.jsonl#7\r\n\n{}\tweb\n", quoted(odd));
    assert_eq!(keys_in(text.as_bytes()).unwrap(), [b"x.jsonl#7", odd]);
    assert!(keys_in(b"a\n\"b").unwrap_err().contains("line 2"));
    assert_eq!(keys_in(b"a \n \t\n").unwrap(), [b"a "]);
}

#[test]
fn bytes_that_are_not_utf8_pass_with_or_without_a_mark() {
    for mark in [&b""[..], b"\xef\xbb\xbf"] {
        assert_eq!(keys_in(&[mark, b"caf\xe9\n"].concat()).unwrap(), [b"caf\xe9"]);
    }
}

#[test]
fn a_key_with_a_byte_order_mark_shows_it_and_is_read_back() {
    let key = "\u{feff}a".as_bytes();
    assert_eq!(quoted(key), r#""\ufeffa""#);
    assert_eq!(keys_in(quoted(key).as_bytes()).unwrap(), [key]);
}

#[test]
fn text_may_begin_as_parquet_does() {
    assert_eq!(keys_in(b"PAR1/a.jpg\nb\n").unwrap(), [&b"PAR1/a.jpg"[..], b"b"]);
}
