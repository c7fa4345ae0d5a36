# A returning node undid a confirmed grant or withdrawal

**Found by** a model that tested the joints between features. A failed `keys grant` on a stopped node later withdrew its confirmed repetition. On stale stores, `keys withdraw` reported success although an absent node had another key.

**Cause.** Lists merge a scope's counter by the maximum, and a failed grant and its undo add 2, against 1 for a confirmed grant. Only `keys revoke` checked for lists that the group lacks.

**Fix.** After a group has confirmed a state, the command adds 1,024 to the counter, also if nothing changed, and waits for that too. Failed attempts add 1 or 2, so they lose. All three commands share the check for unknown lists.

**Alternatives.** A timestamp would depend on clocks, and would not fit the 32 bits that 0.7.0 reads.

**Cost.** A second confirmation for each command, and exit status 1 while stores may be stale. The format is unchanged. Over 500 failed attempts on one stopped node could still prevail.

**Tests.** `failed_change_on_a_stopped_node_undoes_no_confirmed_grant` and `withdrawal_fails_while_the_absent_machine_may_have_another_key`.
