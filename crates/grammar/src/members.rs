//! The order of the members of an object, or of the arguments of a call, that may have additional keys.
//!
//! The name of a skipped optional property also starts an additional key. If its end were masked, a model that writes the
//! property late would give it another name. It may therefore come wherever an additional member may.

use crate::lark::GrammarWriter;

/// A rule's parameter has one bit for each optional member that was written.
const MAX_OPTIONAL_MEMBER_COUNT: usize = u64::BITS as usize;

/// The expressions for a member. They are separate, because the lexeme of an unquoted string includes what follows it.
#[derive(Clone)]
pub struct Member {
    /// Includes the separator before the next member.
    pub continued: String,
    pub last: String,
}

impl Member {
    pub fn with_separator(expression: String, separator: &str) -> Self {
        Self { continued: format!("{expression} {separator}"), last: expression }
    }

    pub fn add_prefix(&self, prefix: &str) -> Self {
        Self { continued: format!("{prefix} {}", self.continued), last: format!("{prefix} {}", self.last) }
    }
}

pub struct NamedMember {
    /// At its position in the schema's order.
    pub ordered: Member,
    /// Among the additional members, or `None` if it is required.
    pub late: Option<Member>,
}

/// Returns the number of members up to the last required one.
pub fn count_ordered_members(members: &[NamedMember]) -> usize {
    members.iter().rposition(|member| member.late.is_none()).map_or(0, |index| index + 1)
}

/// Returns the rule for one or more members, of which no named one repeats, or `None` if none or too many are optional.
pub fn write_open_members(writer: &mut GrammarWriter, members: &[NamedMember], additional: &Member) -> Option<String> {
    let late_members = Vec::from_iter(members.iter().filter_map(|member| member.late.as_ref()));
    if !(1..=MAX_OPTIONAL_MEMBER_COUNT).contains(&late_members.len()) {
        return None;
    }
    // Each of these rules has one or more members. Recursion through the additional ones would take quadratic work.
    let (first_rule, late_rule) = (writer.create_rule_name(), writer.create_rule_name());
    let (ordered_count, mut rule, mut bit) = (count_ordered_members(members), first_rule.clone(), 0);
    for (index, NamedMember { ordered: Member { continued, last }, late }) in
        members[..ordered_count].iter().enumerate()
    {
        let next_rule = writer.create_rule_name();
        let alternatives = if late.is_some() {
            bit += 1;
            format!("{continued} {next_rule}::set_bit({}) | {next_rule}::_", bit - 1)
        } else if index + 1 < ordered_count {
            format!("{continued} {next_rule}::_")
        } else {
            format!("{continued} {next_rule}::_ | {last}")
        };
        writer.define_rule(&format!("{}::_", std::mem::replace(&mut rule, next_rule)), &alternatives);
    }
    let (repeated, last) = (writer.add_rule(&format!("({})+", additional.continued)), &additional.last);
    writer.define_rule(
        &format!("{rule}::_"),
        &format!("{last} | {repeated} {last} | {repeated} {late_rule}::_ | {late_rule}::_"),
    );
    let alternatives = late_members.iter().enumerate().map(|(bit, Member { continued, last })| {
        format!("{last} %if bit_clear({bit}) | {continued} {rule}::set_bit({bit}) %if bit_clear({bit})")
    });
    writer.define_rule(&format!("{late_rule}::_"), &Vec::from_iter(alternatives).join(" | "));
    Some(writer.add_rule(&format!("{first_rule}::0x0")))
}

/// Returns the rule for one or more members, or `None` if there can be none. Where `write_open_members` does not apply,
/// an optional member may repeat like an additional one.
pub fn write_members(
    writer: &mut GrammarWriter,
    members: &[NamedMember],
    additional: Option<&Member>,
) -> Option<String> {
    let (required_end, mut ordered_members, mut rest) = (count_ordered_members(members), members, None);
    if let Some(additional) = additional {
        if let Some(rule) = write_open_members(writer, members, additional) {
            return Some(rule);
        }
        let late_members = members.iter().filter_map(|member| member.late.as_ref()).chain([additional]);
        let (continued, last): (Vec<_>, Vec<_>) =
            late_members.map(|member| (&*member.continued, &*member.last)).unzip();
        rest = Some(writer.add_rule(&format!("({})* ({})", continued.join(" | "), last.join(" | "))));
        ordered_members = &members[..required_end];
    }
    for (index, NamedMember { ordered, late }) in ordered_members.iter().enumerate().rev() {
        let alternatives = [
            rest.as_ref().map(|rest| format!("{} {rest}", ordered.continued)),
            (index + 1 >= required_end).then(|| ordered.last.clone()),
            rest.filter(|_| late.is_some()),
        ];
        rest = Some(writer.add_rule(&Vec::from_iter(alternatives.into_iter().flatten()).join(" | ")));
    }
    rest
}
