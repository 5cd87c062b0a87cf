//! A download that goes on where it broke off.

use axum::http::header::{CONTENT_RANGE, ETAG, IF_RANGE, RANGE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;

/// It heeds only a range that runs to the end. Bytes that may differ from one request to the next need their `hash`.
pub fn from_range(headers: &HeaderMap, hash: Option<blake3::Hash>, file: Bytes) -> Response {
    let tag = hash.map(|hash| format!("\"{hash}\""));
    let is_same = headers.get(IF_RANGE).is_none_or(|asked| tag.as_ref().is_some_and(|tag| asked == tag));
    let first = |range: &str| range.strip_prefix("bytes=")?.strip_suffix('-')?.parse::<usize>().ok();
    let first = headers.get(RANGE).and_then(|range| first(range.to_str().ok()?));
    let tag = AppendHeaders(tag.map(|tag| (ETAG, tag)));
    match first.filter(|&first| is_same && first < file.len()) {
        Some(first) => {
            let range = format!("bytes {first}-{}/{}", file.len() - 1, file.len());
            (StatusCode::PARTIAL_CONTENT, tag, [(CONTENT_RANGE, range)], file.slice(first..)).into_response()
        }
        None => (tag, file).into_response(),
    }
}

#[test]
fn a_range_is_only_of_the_bytes_whose_beginning_the_client_has() {
    let reply =
        |file: &'static [u8], headers: &HeaderMap| from_range(headers, Some(blake3::hash(file)), file.into());
    let tag = reply(b"first", &HeaderMap::new()).headers()[ETAG].clone();
    let rest = HeaderMap::from_iter([(RANGE, "bytes=2-".parse().unwrap()), (IF_RANGE, tag)]);
    assert_eq!(reply(b"first", &rest).status(), StatusCode::PARTIAL_CONTENT);
    assert_eq!(reply(b"other", &rest).status(), StatusCode::OK);
}
