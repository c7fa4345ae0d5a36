//! Reads the request headers whose value is a list. By RFC 9110, section 5.6.1, a list may span several lines, and have
//! empty elements and quoted commas.

use axum::http::header::{ACCEPT, AsHeaderName, CONTENT_ENCODING, EXPECT};
use axum::http::{HeaderMap, HeaderValue};
use headers::{Header, Vary};
use mediatype::names::{EVENT_STREAM, Q, TEXT};
use mediatype::{MediaTypeList, ReadParams};

/// Returns whether `Accept` names `text/event-stream` with a weight above 0. A wildcard does not name it.
pub fn accepts_event_stream(headers: &HeaderMap) -> bool {
    let lines = headers.get_all(ACCEPT).iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(MediaTypeList::new).flatten().any(|range| {
        let is_excluded = range.get_param(Q).is_some_and(|weight| weight.as_str().parse() == Ok(0.0));
        range.ty == TEXT && range.subty == EVENT_STREAM && !is_excluded
    })
}

/// By RFC 7240, a preference may have a value and parameters.
pub fn prefers_async_response(headers: &HeaderMap) -> bool {
    list_element_names(headers, "prefer").iter().any(|name| name == "respond-async")
}

pub fn is_body_encoded(headers: &HeaderMap) -> bool {
    list_element_names(headers, CONTENT_ENCODING).iter().any(|coding| coding != "identity")
}

pub fn expects_continue(headers: &HeaderMap) -> bool {
    list_element_names(headers, EXPECT).iter().any(|expectation| expectation == "100-continue")
}

/// Returns the token that starts each element of the header `name`, in lower case.
fn list_element_names(headers: &HeaderMap, name: impl AsHeaderName) -> Vec<String> {
    // `Vary` is the only type through which the crate exposes its parser of lists. It ends a string at an escaped quote.
    let remove_escapes = |line: &HeaderValue| line.to_str().ok()?.replace(r"\\", "").replace(r#"\""#, "").parse().ok();
    let lines = Vec::from_iter(headers.get_all(name).iter().filter_map(remove_escapes));
    let list = Vary::decode(&mut lines.iter());
    let tokens = list.iter().flat_map(Vary::iter_strs).filter_map(|element| element.split([';', '=']).next());
    tokens.filter(|token| !token.is_empty()).map(|token| token.trim_end().to_ascii_lowercase()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In each case, a line feed separates the lines of the header `name`.
    fn assert_cases(name: &str, read: fn(&HeaderMap) -> bool, true_cases: &[&str], false_cases: &[&str]) {
        assert!(!read(&HeaderMap::new()));
        for case in true_cases.iter().chain(false_cases) {
            let headers = case.split('\n').map(|line| (name.parse().unwrap(), line.parse().unwrap())).collect();
            assert_eq!(read(&headers), true_cases.contains(case), "{name}: {case}");
        }
    }

    #[test]
    fn lists_allow_parameters_several_lines_quotes_and_any_letter_case() {
        let named = [
            "Text/Event-Stream",
            "application/json , ,text/event-stream ;q=0.5",
            "text/event-stream , application/json",
            "text/event-stream; charset=utf-8",
            "text/event-stream;",
            "application/json\ntext/event-stream",
        ];
        let unnamed = ["", "*/*", "text/event-stream;Q=0.000", "text/event-streams", r#"a/b;c=",text/event-stream,""#];
        assert_cases("accept", accepts_event_stream, &named, &unnamed);
        let preferred = ["wait=5, Respond-Async ; a=b", "wait=5\nrespond-async", r#"respond-async="""#];
        assert_cases("prefer", prefers_async_response, &preferred, &[r#"a="b, respond-async, c""#, "a; respond-async"]);
        let escaped = [r#"a="b\"", respond-async"#, r#"a="b\\", respond-async"#];
        assert_cases("prefer", prefers_async_response, &escaped, &[r#"a="b\", respond-async, c""#]);
        assert_cases("content-encoding", is_body_encoded, &["gzip", "identity\ngzip"], &["", "Identity, identity"]);
        assert_cases("expect", expects_continue, &["100-Continue"], &["", "other"]);
    }
}
