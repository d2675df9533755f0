//! Finds a member of a small object without escapes in one pass, which is what most calls of `->` need.

/// A larger document must report its progress.
pub(super) const MAX_DOCUMENT_SIZE: usize = 4096;

/// Returns the index after the string whose text starts at `start`.
fn skip_string(bytes: &[u8], start: usize) -> Option<usize> {
    let length = bytes
        .get(start..)?
        .iter()
        .position(|it| matches!(it, b'"' | b'\\'))?;
    (bytes[start + length] == b'"').then_some(start + length + 1)
}

/// Returns the index of the comma or the brace after the value at `index`.
fn skip_value(bytes: &[u8], mut index: usize) -> Option<usize> {
    let mut depth = 0;
    loop {
        match bytes.get(index)? {
            b'"' => index = skip_string(bytes, index + 1)? - 1,
            b',' | b'}' if depth == 0 => return Some(index),
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        index += 1;
    }
}

/// Returns the source text of the last member with `key`, or `None` unless `document` is an object with the spacing of
/// `jsonb` or none.
pub(super) fn find_compact_member<'a>(document: &'a str, key: &str) -> Option<Option<&'a str>> {
    let (bytes, mut index, mut found) = (document.as_bytes(), 0, None);
    let skip_space = |index: usize| index + usize::from(bytes.get(index) == Some(&b' '));
    (bytes.first() == Some(&b'{')).then_some(())?;
    while bytes[index] != b'}' {
        let key_start = skip_space(index + 1) + 1;
        (bytes.get(key_start - 1) == Some(&b'"')).then_some(())?;
        let key_end = skip_string(bytes, key_start)?;
        (bytes.get(key_end) == Some(&b':')).then_some(())?;
        index = skip_value(bytes, key_end + 1)?;
        if &bytes[key_start..key_end - 1] == key.as_bytes() {
            let value = document[key_end + 1..index].trim_ascii();
            // The callers remove the quotes of a string.
            let is_complete = !value.is_empty() && value.starts_with('"') == value.ends_with('"');
            found = Some(is_complete.then_some(value)?);
        }
    }
    (index + 1 == bytes.len()).then_some(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_are_found_or_left_to_the_general_scanner() {
        for (document, expected) in [
            (
                r#"{"a": 1, "b": {"k": [1, {"k": "}"}]}, "k": "x,é"}"#,
                Some(Some(r#""x,é""#)),
            ),
            (
                r#"{"k":[1,2] ,"kk":0,"k": {"a": null} }"#,
                Some(Some(r#"{"a": null}"#)),
            ),
            (r#"{"a": "k"}"#, Some(None)),
            (r#"{"a": "\"", "k": 1}"#, None),
            (r#"{"k": }"#, None),
            (r#"{"k": 1"#, None),
            (r#"{"k": 1} 2"#, None),
            ("{}", None),
            ("[1]", None),
            ("", None),
        ] {
            assert_eq!(find_compact_member(document, "k"), expected, "{document}");
        }
    }
}
