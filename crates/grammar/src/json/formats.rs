//! The values of the keyword `format`, as patterns.

use crate::terminals::CountRange;

pub const HOST_NAME_LENGTHS: CountRange = CountRange { min: 0, max: Some(253) };

/// RFC 3339. February has 29 days only in leap years.
const DATE: &str = concat!(
    r"(\d{4}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)",
    r"|(\d\d(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)-02-29)"
);
/// A leap second is valid at 23:59 UTC. For a numeric offset that takes 2,880 alternatives, so the validator checks it.
const TIME: &str = concat!(
    r"((([01]\d|2[0-3]):[0-5]\d:[0-5]\d|23:59:60)(\.\d+)?[Zz]",
    r"|([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d+)?[+-]([01]\d|2[0-3]):[0-5]\d)"
);
const OCTET: &str = r"([1-9]?\d|1\d\d|2[0-4]\d|25[0-5])";
const HEX_DIGIT: &str = "[0-9A-Fa-f]";
const DNS_LABEL: &str = "[0-9A-Za-z]([0-9A-Za-z-]{0,61}[0-9A-Za-z])?";

pub fn get_format_pattern(name: &str) -> Option<String> {
    let (ipv4, host_name) = (format!(r"{OCTET}(\.{OCTET}){{3}}"), format!(r"{DNS_LABEL}(\.{DNS_LABEL})*"));
    let pattern = match name {
        "date" => DATE.into(),
        "time" => TIME.into(),
        "date-time" => format!("{DATE}[Tt]{TIME}"),
        "duration" => {
            // RFC 3339, appendix A: the units are consecutive, and weeks stand alone.
            let [date, time] = [["Y", "M", "D"], ["H", "M", "S"]].map(|[large, medium, small]| {
                format!(r"(\d+{large}(\d+{medium}(\d+{small})?)?|\d+{medium}(\d+{small})?|\d+{small})")
            });
            format!(r"P({date}(T{time})?|T{time}|\d+W)")
        }
        "email" => {
            let (atom, quoted_text) = (r"[\w!#$%&'*+/=?^`{|}~-]+", r#""([ !#-\[\]-~]|\\[ -~])*""#);
            let ipv6 = format_ipv6_pattern(&ipv4);
            format!(r"({atom}(\.{atom})*|{quoted_text})@({host_name}|\[({ipv4}|IPv6:({ipv6}))\])")
        }
        "hostname" => host_name,
        "ipv4" => ipv4,
        "ipv6" => format_ipv6_pattern(&ipv4),
        "uuid" => format!("{HEX_DIGIT}{{8}}(-{HEX_DIGIT}{{4}}){{3}}-{HEX_DIGIT}{{12}}"),
        "uri" => format_uri_pattern(&format_ipv6_pattern(&ipv4)),
        _ => return None,
    };
    Some(format!("^({pattern})$"))
}

/// An address has 8 groups, or at most 7 around `::`. An IPv4 address may replace the last two.
fn format_ipv6_pattern(ipv4: &str) -> String {
    let group = format!("{HEX_DIGIT}{{1,4}}");
    let mut pattern = format!("({group}:){{6}}({group}:{group}|{ipv4})");
    for leading_count in 0..8 {
        let leading = if leading_count == 0 { ":".into() } else { format!("({group}:){{{leading_count}}}") };
        let trailing = match 7 - leading_count {
            0 => String::new(),
            1 => group.clone(),
            count => format!("({group}:){{0,{}}}{group}|({group}:){{0,{}}}{ipv4}", count - 1, count - 2),
        };
        pattern += &format!("|{leading}:({trailing})?");
    }
    pattern
}

/// RFC 3986.
fn format_uri_pattern(ipv6: &str) -> String {
    let format_character = |further: &str| format!(r"([\w.~!$&'()*+,;={further}-]|%{HEX_DIGIT}{{2}})");
    let [host, user, segment, path, query] = ["", ":", ":@", ":@/", ":@/?"].map(format_character);
    let authority = format!(r"({user}*@)?({host}*|\[({ipv6}|v{HEX_DIGIT}+\.[\w.~!$&'()*+,;=:-]+)\])(:\d*)?");
    format!(r"[A-Za-z][0-9A-Za-z+.-]*:(//{authority}(/{path}*)?|/?({segment}{path}*)?)(\?{query}*)?(#{query}*)?")
}
