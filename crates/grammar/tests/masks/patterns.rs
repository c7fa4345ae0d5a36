//! The dialects of the keywords `pattern` and `patternProperties`.

use super::*;

/// (pattern, matching texts, other texts).
type PatternCase<'a> = (&'a str, &'a [&'a str], &'a [&'a str]);

fn assert_matches(cases: &[PatternCase]) {
    let (fixture, mut failures) = (Fixture::new(), Vec::new());
    for &(pattern, valid_texts, invalid_texts) in cases {
        let schema = json!({"pattern": pattern, "patternProperties": {pattern: true}, "additionalProperties": false});
        let Ok(definition) = fixture.define_content(&schema) else {
            failures.push(format!("{pattern} is refused"));
            continue;
        };
        let constraint = fixture.compiler.start_constraint(&definition);
        for &text in valid_texts.iter().chain(invalid_texts) {
            let results = [json!(text), json!({text: 1})].map(|value| is_text_allowed(&constraint, &value.to_string()));
            if results != [valid_texts.contains(&text); 2] {
                failures.push(format!("{pattern} gives {results:?} for {text:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The expected results are those of `RegExp` in Node.js 20, with the flag `u` if the pattern allows it.
#[test]
fn a_pattern_has_the_meaning_of_ecma_262() {
    assert_matches(&[
        (r"^[^[\]]+$", &["ab"], &["a[", "]"]),
        (r"^\[[^[\]]*]$", &["[]", "[a*]"], &["[a", "[[]"]),
        (r"^[[(]\d[)\]]$", &["[1)"], &["1"]),
        (r"^[^[.]+\[\d+]$", &["claims[12]"], &["c"]),
        (r"^[^[.]+\[[a-z]+]$", &["claims[ab]"], &["c"]),
        (r"^[^[]+\[[^\]]+]$", &["claims[ab]"], &["c"]),
        (r"^[^[\]]+\[[a-z]+]$", &["claims[ab]"], &["c"]),
        ("^[+--]$", &["+", ",", "-"], &["."]),
        ("^[--/]$", &["-", ".", "/"], &[","]),
        ("^[a-z&&]+$", &["a&"], &["A"]),
        (r"^[\w&&||\s]+$", &["a && b"], &["!"]),
        (r"^[a&&\d]+$", &["a&1"], &["b"]),
        ("^[a~~b]+$", &["a~b"], &["c"]),
        (r"^[+-\d]+$", &["+1-"], &["A]", ","]),
        (r"^[\s-_][\w-.]$", &["--", " ."], &["A."]),
        ("^[^]+$", &["a\n]"], &[""]),
        (r"^\<a\>\é\/$", &["<a>é/"], &["a"]),
        (r"^\cJ\0[\b][\cA-\cZ]$", &["\n\0\x08\x02"], &["cJ0bA"]),
        (r"^\uD83D\uDE00[\ud83d\ude00-\ud83d\ude4f]\u{41}\x42$", &["😀🙏AB"], &["😀aAB"]),
        (r"^{{\w{1,2}}}{}$", &["{{ab}}{}"], &["{{abc}}{}"]),
        ("^(?<$name>a)$", &["a"], &["b"]),
        ("^.$", &["😀", "\u{85}"], &["\n", "\r", "\u{2028}"]),
        (r"^\s[\S]$", &["\u{feff}\u{85}", "\u{a0}a"], &["\u{85}a", " \u{feff}"]),
    ]);
}

#[test]
fn a_random_class_matches_exactly_its_members() {
    // (spelling, characters). No character occurs twice.
    let members = [
        ("[", "["),
        (r"\]", "]"),
        ("&&", "&"),
        ("~~", "~"),
        ("+--", "+,-"),
        ("a-c", "abc"),
        (r"\d", "09"),
        (r"\s", " \n"),
        (r"\b", "\x08"),
        (r"\\", "\\"),
        (r"\x41-\u0043", "ABC"),
        ("{", "{"),
        (".", "."),
        (r"\uD83D\uDE00", "😀"),
    ];
    for seed in 0..100 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (member_count, is_negated) = (random.random_range(1..7), random.random_bool(0.3));
        let (spelling, characters): (String, String) = members.sample(random, member_count).copied().unzip();
        let texts = members.iter().flat_map(|(_, characters)| characters.split_inclusive(|_| true));
        let (valid_texts, invalid_texts): (Vec<_>, Vec<_>) =
            texts.partition(|text| characters.contains(text) != is_negated);
        let pattern = format!("^[{}{spelling}]$", if is_negated { "^" } else { "" });
        assert_matches(&[(&pattern, &valid_texts, &invalid_texts)]);
    }
}

#[test]
fn a_pattern_that_javascript_rejects_has_the_meaning_of_rust() {
    assert_matches(&[
        (r"(?u)^[a-z&&[^aeiou]][\w--\d][a[_.]]$", &["ba_"], &["aa_", "&a_", "b1_"]),
        (r"\A(?P<name>\pL)[\x{41}-\x{43}]\U00000044{1, 2}\z", &["éBDD"], &["éDD"]),
        (r"(?is)^a.[\w-.]$", &["A\n-"], &["b\n-"]),
        ("^[a-z--!]$", &["a"], &["-"]),
        ("(?x)^ a # [ comment\n b $", &["ab"], &["a b"]),
    ]);
}

#[test]
fn a_pattern_that_javascript_accepts_has_the_meaning_of_rust_only_with_a_flag() {
    let cases: [PatternCase; 9] = [
        ("^[[:alpha:]]+$", &["Zz"], &["a]", ":"]),
        (r"^[[:alpha:]\d-.]+$", &["Z1-."], &["a]"]),
        (r"^\[[^]]*]$", &["[ab]"], &["[a]]"]),
        (r"^\[[^]]*\][]a]$", &["[ab]]", "[]a"], &["[a]]]"]),
        ("^[^]]$", &["a"], &["a]"]),
        ("^(?s:.)$", &["\n"], &[""]),
        (r"\Aa\z", &["a"], &["Aaz"]),
        (r"^\pL$", &["é"], &["pL"]),
        ("^a{1, 2}$", &["aa"], &["a{1, 2}"]),
    ];
    for (pattern, valid_texts, invalid_texts) in cases {
        let error = Fixture::new().define_content(&json!({"pattern": pattern})).expect_err(pattern);
        assert!(error.to_string().contains("start it with `(?u)`"), "{pattern}: {error}");
        assert_matches(&[(&format!("(?u){pattern}"), valid_texts, invalid_texts)]);
    }
}

/// Without the flag `u`, JavaScript accepts these with another meaning than their authors intend.
#[test]
fn a_pattern_of_another_dialect_is_refused() {
    let fixture = Fixture::new();
    for pattern in ["^a{,3}$", r"^a\Z", "^[^][]*$", r"\h", r"[\uD800-\uDBFF]", r"(?s)[[].", r"\01", "(?<=a>)b"] {
        let error = fixture.define_content(&json!({"pattern": pattern})).expect_err(pattern);
        assert!(error.to_string().contains("`pattern`"), "{pattern}: {error}");
    }
}

#[test]
fn a_pattern_with_two_plausible_meanings_is_refused() {
    let fixture = Fixture::new();
    let patterns = r"[a-z&&b] [a-z&&[^aeiou]] [\p{Lu}&&\p{Greek}] [0-9--4] [a-g~~b-h] [a-z[_.]] ^[^[.]+\]\[[a-z]+]$ ^\[[^]*]$ ^[^[.]+\[[^]]+]$";
    for pattern in patterns.split(' ') {
        let error = fixture.define_content(&json!({"pattern": pattern})).expect_err(pattern);
        assert!(error.to_string().contains("ambiguous `pattern`"), "{pattern}: {error}");
    }
}
