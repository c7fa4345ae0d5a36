# Verdicts on the stated limits of 0.7.0

The journal and the manual of 0.7.0 admitted these ways to lose data, answer wrongly or disclose text. A model that wrote none of
the fixes or proofs compared each with the code, the tests and the journal at 215fc57c. It ran no test of the project, and only
the experiments that this file names. A limit with a fixed part and a remainder has two rows.

**Impossible** means that the linked argument was checked and holds. **Open** means that no fix was attempted, and that no proof
excludes one. **Attempted** means that a fix was tried and failed. **Proof fails** means that the journal claimed more than its argument showed, so that limit is open too.
Those entries have since been corrected. Another model made [a second check](#the-second-check) of what was added later.

## Lost data

| Limit | Verdict | Evidence |
|---|---|---|
| Emptied machines with old cluster files serve with a removed one, beside the real group | Fixed | `retired_machine_stays_fenced_without_its_data_directory_and_without_peers` |
| Two of three machines are replaced at once without `apply`, and the old pair still serves | Fixed | `two_new_machines_do_not_serve_beside_their_predecessors` |
| The same, if all machines are replaced, or after `failover` for a cut-off node | Impossible | The new side has the inputs of [a first start](bugs/emptied-machines-form-second-group.md), or of [a dead peer](bugs/replaced-machine-forms-second-group.md). The first case assumes that a first start needs no command |
| The same, if a quorum is replaced and the remaining machines are emptied | Open | [Their markers show an earlier group](bugs/emptied-machines-form-second-group.md), and using those was not tried |
| The same, if machines are replaced one after another | Fixed | `machines_that_are_replaced_in_several_steps_do_not_serve_beside_their_predecessors` |
| The same, if some are replaced during the restore of a backup that is older than they are | Open | [Their markers belong to different histories](bugs/restore-between-replacements.md) |
| The same, if only one store remains, on a new machine | Fixed | `new_machine_with_the_only_store_counts_as_new` |
| The same, if machines are replaced in the upgrade from 0.7.0 | Open | [That release saved no machine IDs](bugs/only-copied-store-forms-second-group.md) |
| The same, for a quorum's files that are copied to other machines | Fixed | `bundle_id_changes_only_in_a_copy_on_another_machine` and `copied_stores_form_no_reduced_group_beside_their_originals_and_the_absent_nodes` |
| The same, for disk images, read-only bundles or an equal `/etc/machine-id` on other hardware | Open | [The hardware addresses differ](bugs/copied-stores-form-second-group.md), and using those was not tried |
| The same, for copies of whole disks on equal virtual hardware | Impossible | On a separate network, they have every input of the originals after a power failure, which must serve |
| A restored and a newer disk have both run a request, and one's expiry erases the other's run | Fixed | `expiry_after_any_number_of_resumes_on_restored_disks_erases_no_run_of_the_newer_disk`, which makes four resumes |
| The same, if the newer disk has an old completion, whose age counts | Open | [Taking the smaller age](bugs/old-completion-shortens-retention.md) was not tried |
| The same expiry of the other's run, after more than 16 runs | Fixed | `expiry_after_20_resumes_erases_the_earlier_run_of_an_absent_disk_only_without_a_restore`. Runs that an earlier release saved have no ID, which nothing can recover |
| Restored disks that missed a raised retention expire a request that a newer disk retains | Fixed | `expiry_after_a_run_on_restored_disks_erases_no_request_with_a_raised_retention`. A full group on such disks [equals one whose retention was lowered](group-retention.md#a-run-on-restored-disks) |
| An expiry that one node synced erases a request that the others retain after a raise | Fixed | `return_of_a_node_with_a_partial_expiry_changes_no_answer_after_a_raise` |
| Any expiry erases a quarantined file with the only copy of another request | Fixed | `expiry_erases_only_its_own_request_in_a_file_with_the_only_copy_of_another` |
| Any deletion erases that file, once a sector has been unreadable for 60 s | Impossible | [The sector may hold the deleted text](damaged-files.md), so keeping it means confirming no deletion |
| One destroyed block of the only store undoes a cancellation | Fixed | `no_destroyed_block_of_the_only_store_undoes_a_cancellation`. [The proof](damaged-files.md#two-limits-of-damage-to-the-only-store) for the loss of both copies holds |
| Damage of over one bit to the only store loses the records in it | Open | Some damage destroys every copy on one disk. A code that corrects more bits was not tried |
| After a failover on stale disks, a retry whose key only the absent node knows is a second request | Impossible | [A new key looks the same](bugs/failover-on-stale-stores.md), so the alternative refuses every keyed call |
| Disks that were all restored from one backup serve without later writes | Impossible | [They equal the disks after a power failure](bugs/merge-changes-final-output.md), which must serve |
| A rollback across store formats undoes later requests, deletions and key changes | Open | The earlier release cannot read the later store. No conversion was tried |
| One lost disk and a model change lose delivered tokens, with three or more members | Fixed | `lost_disk_and_model_change_keep_the_delivered_tokens_of_three_nodes` |
| The same, with two members | Fixed | `lost_disk_and_model_change_keep_the_delivered_tokens_of_two_nodes`. One member has no second disk |
| A node with a touched or damaged model file makes the others replace their slices | Fixed | `returning_node_with_other_bytes_is_refused_and_replaces_no_slices` |
| Overwriting the only source's file changes the model | Impossible | [That is also how an operator changes it](bugs/returning-node-replaces-model.md), so only `model_sha256` identifies a bad copy |
| Another version on an emptied node replaces the model with a new `quantize` | Open | [That node has no other manifest](bugs/lost-text-file-replaces-model.md), and a comparison on its peers was not tried |
| The loss of a text file on every node changes the model | Fixed | `loss_of_a_text_file_on_all_sources_changes_no_model`. An empty data directory [has no record of the files](bugs/lost-text-file-replaces-model.md) |
| A failed commit after a repeated salvage erases logged tokens | Fixed | `failed_commit_after_a_repeated_salvage_loses_no_logged_token` |
| A deletion's sync consumes the write error of a token run | Fixed | `sync_of_a_deletion_shares_no_file_description_with_appends`, which injects no write error |
| A completion that 0.6.0 or earlier saved loses to a cancellation or failure on restored disks | Impossible | [It has the bytes of an unconfirmed one](run-counts.md#limits-without-a-fix). Its tokens stay |

## Wrong answers

| Limit | Verdict | Evidence |
|---|---|---|
| Two flips in weights or KV cancel in the checksum | Fixed | `checksum_detects_flips_of_the_top_bit_of_two_words` and `fewer_than_one_in_a_million_pairs_of_flips_cancel` |
| The same, for the remaining pairs and for two exchanged words | Open | Some changes pass any checksum of 32 bits. [Exchanged words](bugs/flips-cancel-in-checksum.md) always pass this one |
| A flip in the residual or a stage's input of a prefill is not detected | Fixed | `the_residual_and_the_input_of_a_paused_batch_are_checked` |
| A flip in other activations, logits, new KV or program state is not detected | Open | [The proof](bugs/unchecked-transient-data.md#activations) that some flip always escapes holds. These buffers have about a fifth of a running chunk's exposure, and checks of them were not built |
| Two opposite flips in partial sums cancel | Fixed | `no_two_flips_below_bit_32_cancel` |
| The same, in higher bits | Open | [The proof](bugs/unchecked-transient-data.md) for two top bits holds for any linear checksum modulo 2^64. A prime modulus was not tried |
| Headers of exchanged KV pages have no checksum | No defect | They have one: `flips_in_exchanged_kv_pages_and_their_headers_reach_no_disk` |
| `caldera reference` ignores a memory error | Fixed | `reference_gives_no_logits_from_damaged_weights` |
| A schema changes a number or a duration that the model has begun, as `4.5` to `45`, `-5` to `-0`, or `PT1.5H` to `PT15H` | Fixed | `no_substitute_changes_a_value_that_the_model_has_begun`. [Other notations](bugs/foreign-number-is-cut.md) are covered by a list, which is not complete |
| A schema changes a string that the model has begun | Fixed | `no_substitute_changes_a_string_that_the_model_has_begun`. An `enum` [remains a selection, and `maxLength` a cut](bugs/schema-changes-strings.md) |
| A local time gets an offset | No defect | RFC 3339 requires one for `date-time` and `time` |
| A property or a call's key appears twice, and one value wins | Fixed | `a_property_that_appears_twice_fails_the_reply_unless_version_0_7_0_has_saved_the_request` and `call_with_a_repeated_key_is_never_delivered` |
| An unquoted argument with an end tag and a new key is split | Impossible | [Two arguments have the same text](bugs/changed-tool-arguments.md) |
| The form feed that forces a terminator keeps a model from finishing its call | Attempted | [One other substitute](structured-output-rule.md#the-end-of-an-unquoted-string) was measured and was worse. Forbidding the format's tags was only argued |
| A quoted call is delivered if the reply ends inside its quote | Attempted | [A valid call after a malformed one has the same text](bugs/quoted-call-is-delivered.md), so the only complete rule loses that call |
| Call markup arrives as content under `tool_choice: "none"` | Attempted | [A wider mask and three instructions](bugs/tool-choice-none-returns-markup.md) failed on a real model |
| A stop string cuts JSON content, which is not validated | No defect | The client asked for that end, and a cut object, array or string does not parse |
| `repeat_last_n`, `nvext`, and reasoning switches of a completion are ignored | Fixed | `known_parameter_without_an_effect_on_its_endpoint_is_refused` |
| Unknown top-level parameters, `phase`, some `name` members and a schema's description are ignored | No defect | The API reference says so, and [SDKs and agents send them unasked](bugs/known-parameters-are-ignored.md) |
| A `custom` tool's input can violate its grammar | Attempted | [Validation under masks changed other calls](bugs/custom-input-violates-grammar.md), and any validation fails turns that Codex completes |
| A built-in tool is omitted | No defect | The client and the model are told: `built_in_tools_are_omitted_and_named_to_the_client_and_the_model`. No real model was measured on a deferred tool's definition |
| The balancing of `all8` misses outliers that come from the residual's mean | Attempted | [A calibration text](attention-8bit.md) was no better in a simulation of one model, which may lack such outliers. `caldera init` still selects `all8` for models that were not measured |
| Parts of two quantizations load as one model | Impossible | [They have the bytes of a valid mixed one](bugs/split-with-mixed-quantizations.md) |
| One automaton both masks and validates `pattern` | No defect | No failure is known, and `an_accepted_pattern_matches_the_same_texts_as_in_an_ecmascript_engine` is an independent check. The few runs of the DeepSeek format are a gap in testing |
| A request that starts again reports no `cached_tokens` for a hit on disk | Fixed | `restarted_request_reports_the_pages_of_another_request_on_disk` |
| A request that 0.5.0 cancelled gains tokens, or its key is free without choice 0 | Impossible | The old rows lack [the count](run-counts.md#limits-without-a-fix) and [the key](upgrade-completion.md#limits-without-a-fix) |
| An emptied node replies with an empty `system_fingerprint` | Fixed | `emptied_node_has_the_fingerprint_of_its_group_while_it_adopts_a_configuration` |
| Behind a gateway that drops `X-Stainless-*`, the SDKs' stream helpers repeat a log-probability | Fixed | `each_choice_with_log_probabilities_has_an_opening_chunk_without_the_sdk_headers` |

## Confidentiality

| Limit | Verdict | Evidence |
|---|---|---|
| During an upgrade, another installation's old directory adds its keys and requests | Fixed | `legacy_directory_without_a_common_api_key_is_refused_before_the_upgrade_is_complete` |
| The same, if one side has no keys | Fixed | `legacy_directory_of_another_installation_is_refused_beside_a_store_without_keys` |
| The same, for a directory from before 0.5.0 beside another legacy one | Fixed | `directory_of_version_0_4_0_from_another_installation_is_refused_without_any_keys` |
| The same, if a store is empty, already upgraded, or has over 16,384 requests | Open | [An empty store proves nothing](bugs/foreign-legacy-directory.md), and the other two would need a lookup of the peer's IDs in the store |
| An old store whose header hides its origin is accepted beside another store's `requests.epoch` | Fixed | `legacy_store_without_its_header_is_refused_beside_a_foreign_epoch_file`. With its header, one that 0.6.0 opened [has the bytes of a merged one](upgrade-completion.md#stores-whose-header-hides-their-origin) |
| A deletion by label misses an expired request that restored disks have run | Attempted | [The proof](bugs/label-deletion-misses-revived-request.md) holds for requests that are already saved. For new ones, a fix with a key in each body passed the test, and was rejected: each deletion permanently added 193 bytes for every expired request |
| An unacknowledged resume on one node brings an expired request back in a reduced group | Attempted | [Two fixes](bugs/unacknowledged-resume-restores-expiry.md) each erased a running request |
| A disk of 0.5.0 returns with an unacknowledged submission that a deletion by label or owner had selected | Fixed | `upgraded_group_refuses_a_data_directory_of_version_0_5_0_and_imports_only_its_requests`. While that node is merely absent, such a deletion gets 503 |
| The same, if the operator imports that disk | Impossible for a label, open for an owner | [The proof](bugs/old-disk-erases-requests.md) holds if no disk may confirm a guess of a deleted label. Saving the condition of a deletion by owner was not tried |
| LiteLLM drops labels, so a deletion misses those requests | Impossible in the server | [The body equals that of a valid call](bugs/litellm-labels.md#compactions-and-more-than-16-labels). A hook in LiteLLM that forwards them was tried, and one that refuses such calls was not |
| LiteLLM's clients repeat a long call after its deletion | Attempted | [Two ways](bugs/clients-repeat-deleted-call.md) worked with a mock server, and each had an obstacle in the real one |
| nginx repeats a deleted call whose node has died | Open | [Keeping the hash of its key](bugs/nginx-saves-call-twice.md) was not tried |
| A tombstone has the owner's hash, the key's name and token counts | Open | The manual states it. Replacing them by totals was not tried |
| A damaged `.partial` lets a node import a file of 0.6.0 that deletions have bypassed | Fixed | `damaged_state_of_a_file_of_version_0_6_0_permits_an_import_only_if_it_shows_that_no_deletion_has_bypassed_it` |
| The same, if the `.partial` is removed or empty | Fixed | `bypassed_file_of_version_0_6_0_is_not_imported_after_the_loss_of_its_state` |
| A restart beside an unreadable `.partial` forgets a due erasure | Fixed | `due_erasure_survives_a_restart_with_an_unreadable_state` |
| Text expires late if the only store's clock is destroyed | Fixed | `no_destroyed_block_of_the_only_store_delays_an_expiry`. The proof for the loss of both copies holds |
| One key can fill every disk | Fixed | [Owners and keys have shares](bugs/one-owner-locks-out-others.md): `users_of_one_gateway_leave_scarce_disk_space_to_other_keys` |
| An emptied node on loopback shows its status without a key | Fixed | `emptied_node_without_peers_shows_its_status_only_if_it_never_had_api_keys`. With a read-only bundle, [it equals a new node](confirmed-keys.md#an-emptied-node-on-loopback), which holds |
| Owners in one cache scope can confirm each other's whole pages | No defect | Sharing them is the scope's purpose, and needs a grant. A hit's timing would show it without the count |
| A revocation has no effect until a node that has it connects | Impossible | The serving nodes have received nothing. Without a group, [the command exits with 1](confirmed-keys.md#detailed-rules) unless it has edited every list, and restored disks are the case above |
| A withdrawn scope's name stays in `api-keys.json` | Fixed | `name_of_a_scope_leaves_every_key_file_with_its_withdrawal_or_revocation`. Its hash stays, and confirms a guess |
| `/health` names an outage's cause to a revoked monitoring key on an isolated node | Fixed | `health_of_an_isolated_node_names_no_cause_to_a_revoked_monitoring_key` |
| A deleted prompt was once reported as cached | Fixed | `a_restarted_request_with_the_prompt_of_a_deleted_one_reports_no_cached_token`. A wrong count reproduces the number, but the original history was never examined |

## The second check

This model wrote none of the fixes or proofs either. It compared the tables with the admitted limits of 0.7.0 and with the README's
wrong answers and lost data, added the missing rows, and confirmed that each named test exists. It read these arguments, and ran no experiment on them.

| Argument | Result |
|---|---|
| Clones have the inputs of their originals | Fails, except for copies of whole disks on equal virtual hardware. A copied bundle has another inode and birth time, which a fix now uses, and another machine has other permanent hardware addresses |
| New machines for all nodes look like a first start | Holds, if a first start needs no command. Other hardware shows nothing, since no file names the earlier one |
| A failover for a cut-off node looks like one for a dead node | Holds |
| Two replaced machines of three, with nothing outside the data directory | Holds, and the marker in the bundle ends its premise |
| A retry with an unknown key looks like a new call | Holds |
| An overwritten file looks like a change of the model | Holds without `model_sha256` |
| Parts of two quantizations equal a mixed one | Holds |
| A cut quote of a call has the text of a valid call after a malformed one | Holds, while the manual promises to deliver the second |
| A linear checksum modulo 2^64 misses two top bits, and some flip escapes every check | Both hold. Neither excludes a fix of the open rows |
| A dropped label leaves no trace | Holds for the server only |
| A label cannot reach an expired request, or an imported one | Holds, given that no hash of a deleted label may stay |
| A dead node cannot write LiteLLM's error | Holds |

Limits that only refuse or delay a call have no row. Neither have gaps in testing, such as the rules of several groups that were never tested with the rule removed.

## Reproductions that still fail

Five scripts that showed a bug in 0.7.0 do not pass. The same model ran each once against 9166163e, and adapted four.

| The script | Why it fails | Adapted | Verdict |
|---|---|---|---|
| Sets `model` back to one of which only one node has slices, then forward, and expects the newer model | It requires that the old model does not serve, but the nodes now keep its slices | With those slices deleted on three nodes, it passes, and 0.7.0 fails | The fix is valid. Dropping the precondition is not enough: the old model then serves on all nodes, which erases the newer one's slices, as any completed change does |
| Fails two writes to the store, kills the node, changes the model, and counts the saved tokens | It waits for the epoch's end, but a third attempt now succeeds | With three or four failed writes, all 159 and 138 delivered tokens are saved. With three, 0.7.0 saves 58 of 123 | The fix is valid |
| Flips the top bits of two words of an embedding, and kills the leader at the divergence | The checksum now reports a memory error instead | With two words of one lane exchanged, the ranks diverge, and 0 of 639 tokens stay cached | The fix is valid |
| Lets a random model fill in an integer of 19 digits under `enum`, `const` and bounds | It accepts no `constraint_failed`, which wrong digits now cause | A scripted model's valid integer arrives exactly under all three. Its rounded neighbour gets `constraint_failed` | The fix is valid |
| Kills the node behind LiteLLM, and expects an exception with the request ID from a chat and a Responses stream | The chat's error lacks the ID, and the Responses stream raises nothing | No | The script is right, and nothing was fixed. [The argument](bugs/litellm-error-lacks-request-id.md) that a dead node cannot write the error holds. The manual's promise was narrowed, and the README lists the issue |
