# An older cluster file undoes no applied setting

## Problem

Release 0.7.0 followed the applied configuration whenever a node's file equalled an earlier one. An operator who removed a setting
again was then ignored, and a short applied retention erased requests. Release 0.8.0 always ran the file. So a deployment tool that
put its older copy back silently undid `caldera apply`, which can also shorten a retention. The two cases have equal settings, so
only something else in the file can separate them.

## Options

| Option | Verdict |
|---|---|
| Modification times | A copy has a new one, and no clock may decide an erasure |
| A serial number that `caldera init` puts in each bundle | A bundle that was built before an `apply`, and never installed, has a higher number than the node knows |
| Always require the confirming header | Safe, but also refuses the administrator's own next edit |
| **`apply` marks the file that it applies, and those that it writes** | Chosen. Every later edit and bundle inherits the comment, and no older copy has it |

## The rule

A node refuses a file without the current version's comment if one of its settings has a value that an `apply` has superseded, and
differs from both the applied value and the one that the node last ran. The error names the settings, and the header that confirms them.
It refuses instead of following the applied value, since a program that drops comments makes a deliberate return look the same.

**Limits.** Machines, cables and addresses are not compared. Fencing and the store's quorum guard those, and the manual's removal of an
added machine without a group is a return to an older list. Several groups have no `apply`.

**Tests.** `restarted_nodes_run_a_later_edit_and_refuse_an_older_file_until_it_is_confirmed`, and
`only_a_return_to_a_superseded_setting_is_a_revert`.
