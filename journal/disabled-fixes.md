# Tests that fail without their fix

Many journal files named a test without saying that it had been seen to fail. A model therefore put each fix below
behind a temporary switch, and ran its test with and without that one fix. Each test passed with it and failed without
it. The tests marked as new were missing: the earlier one covered only a helper function and still passed without its
call, or none existed.

| Bug | What was disabled | Failing test |
|---|---|---|
| [unreadable-sector-stops-group](bugs/unreadable-sector-stops-group.md) | `EIO` counts as damage | `only_an_unreadable_block_counts_as_damage_and_reads_as_zeros` |
| [unreadable-sector-stops-group](bugs/unreadable-sector-stops-group.md) | Its use for the database, the write-ahead log and the token log, each alone | `test_group_serves_after_an_unreadable_block_on_one_node` (new) |
| [unread-results-exhaust-memory](bugs/unread-results-exhaust-memory.md) | The key's budget and the owner's, each alone | `unread_results_are_bounded_for_each_key_and_owner` |
| [unread-results-exhaust-memory](bugs/unread-results-exhaust-memory.md) | The use of the budget in the routes | `result_is_refused_until_connections_with_unread_results_close` (new) |
| Worker pool | The panic handler | `pool_survives_a_panic` |
| Worker pool | The low priority | `low_priority_applies_only_to_the_workers` |
| Worker pool | An owner's limit on queued bytes | `an_owner_queues_only_a_part_of_the_body_budget` |
| Worker pool | An abandoned job keeps its owner's lock | `the_abandoned_jobs_of_one_owner_leave_a_thread_for_others` |
| [decoder-panic](bugs/decoder-panic.md) | Catching the panic | `panic_of_a_stop_detector_does_not_reach_the_leader` |
| [decoder-panic](bugs/decoder-panic.md) | Omitting a formatted message | `panic_message_is_logged_only_if_it_is_a_literal` |
| [decoder-panic](bugs/decoder-panic.md) | Its use in the panic hook | `panic_hook_omits_a_formatted_message` (new) |
| [init-overwrites-authority-keys](bugs/init-overwrites-authority-keys.md) | The refusal | `init_keeps_restored_authority_keys_and_names_the_missing_certificate` |
| [init-overwrites-authority-keys](bugs/init-overwrites-authority-keys.md) | The file's sync and the directory's, each alone | `test_init_syncs_an_authority_key_before_its_rename_and_the_directory_afterwards` (new) |
| [damaged-model-files-are-served](bugs/damaged-model-files-are-served.md) | The sync of small cache files | `file_is_not_renamed_if_its_sync_fails` (new) |
| [damaged-model-files-are-served](bugs/damaged-model-files-are-served.md) | The Git object ID | `small_file_is_verified_by_its_git_object_id` |
| [damaged-model-files-are-served](bugs/damaged-model-files-are-served.md) | Evidence of padding | `zero_rows_at_the_end_of_a_file_must_be_padding` |
| [latent-norm-epsilon](bugs/latent-norm-epsilon.md) | The epsilon of GLM-5 | `only_models_with_corrected_logits_have_another_hash_than_in_release_0_5` |
| [mxfp4-embedding-is-shifted](bugs/mxfp4-embedding-is-shifted.md) | Jobs of 64 rows | `embedding_rows_of_an_odd_byte_count_are_contiguous` |
| [cancellation-without-kv-memory](bugs/cancellation-without-kv-memory.md) | Staying `cancelling` | `cancellation_waits_for_the_kv_memory_that_its_lost_tokens_need` |
| [cancellation-without-kv-memory](bugs/cancellation-without-kv-memory.md) | A release limit within the capacity | `cancellation_near_the_kv_capacity_finishes_after_a_crash` |
| [chat-template-fails-saved-requests](bugs/chat-template-fails-saved-requests.md) | Fingerprints of other templates | `request_continues_with_the_same_text_after_a_template_adds_or_removes_a_stop_token` |
| [replay-changes-after-tokenizer-edit](bugs/replay-changes-after-tokenizer-edit.md) | One fingerprint for each decoding version | `tokenizer_fingerprint_of_version_0_4_0_applies_only_to_requests_of_that_version` |
| [deleted-request-returns](bugs/deleted-request-returns.md) | The correction of two bits | `tombstone_with_two_flipped_bits_is_salvaged` |
| [upgrade-erases-store](bugs/upgrade-erases-store.md) | Escaping of markers | `salvage_ignores_a_frame_in_the_client_bytes_of_a_damaged_request` |
| [deletion-leaves-later-choices](bugs/deletion-leaves-later-choices.md) | The filter by the first ID | `filter_by_the_first_id_cancels_and_deletes_every_choice` |
| [deletion-leaves-later-choices](bugs/deletion-leaves-later-choices.md) | The reserved label | `metadata_cannot_set_the_label_of_later_choices` |
| [emptied-store-counts-as-caught-up](bugs/emptied-store-counts-as-caught-up.md) | The digest of a reopened store | `store_that_is_reopened_with_other_content_reports_a_loss` |
| [emptied-store-counts-as-caught-up](bugs/emptied-store-counts-as-caught-up.md) | The comparison of inodes | `write_to_removed_files_is_not_confirmed` |
| [emptied-store-counts-as-caught-up](bugs/emptied-store-counts-as-caught-up.md) | Reading back the log's header | `write_to_a_log_that_was_overwritten_with_an_older_one_is_not_confirmed` |
| [empty-database-discards-log](bugs/empty-database-discards-log.md) | The check before SQLite | `log_beside_an_empty_or_missing_database_is_salvaged` |
| [listing-trusts-unconfirmed-tombstone](bugs/listing-trusts-unconfirmed-tombstone.md) | The last confirmed state | `first_listing_shows_no_unconfirmed_cancellation_or_deletion` |
| [merge-changes-final-output](bugs/merge-changes-final-output.md) | The limit on the output | `cancelled_request_gains_no_token_that_the_absent_leader_never_released` |
| [merge-changes-final-output](bugs/merge-changes-final-output.md) | The released count in that limit | `cancellation_on_a_restored_disk_hides_no_token_of_a_newer_interruption` (new) |
| [old-disk-erases-requests](bugs/old-disk-erases-requests.md) | A provisional state loses a join | `rejection_by_a_restored_group_loses_to_the_acknowledged_copy` |
| [old-disk-erases-requests](bugs/old-disk-erases-requests.md) | The provisional flag | `unacknowledged_duplicate_does_not_return_after_the_expiry_of_its_retry` |
| [merge-splits-call](bugs/merge-splits-call.md) | Rejecting a partial call | `leader_that_dies_at_any_point_of_a_merge_leaves_all_choices_of_a_call_or_none` |
| [unstored-request-expires-early](bugs/unstored-request-expires-early.md) | The row's own retention | `own_retention_does_not_depend_on_a_change_of_the_setting` |
| [model-change-drops-delivered-tokens](bugs/model-change-drops-delivered-tokens.md) | Messages to the token log's thread | `delivered_tokens_survive_a_blocked_store_thread_a_kill_and_a_model_change` |
| [retry-creates-erased-choice](bugs/retry-creates-erased-choice.md) | Lookup entries of later choices | `retry_saves_no_second_call_while_a_later_choice_outlives_choice_0` |
| [gateway-rotation-merges-users](bugs/gateway-rotation-merges-users.md) | The refusal | `rotation_cannot_drop_or_add_the_identity_header` |
| [gateway-name-misses-old-requests](bugs/gateway-name-misses-old-requests.md) | Selecting old requests | `names_of_all_gateways_select_their_requests_of_version_0_4_0` |
| [key-records-differ-between-nodes](bugs/key-records-differ-between-nodes.md) | The checksum | `flipped_bit_in_the_file_changes_no_record` |
| [key-records-differ-between-nodes](bugs/key-records-differ-between-nodes.md) | The commutative merge | `merge_keeps_the_limits_that_one_copy_lacks_and_revokes_a_key_with_two_owners` |
| [key-rotation-cancels-requests](bugs/key-rotation-cancels-requests.md) | Waiting for all members | `created_key_is_on_every_disk_when_the_command_returns` |
| [key-rotation-cancels-requests](bugs/key-rotation-cancels-requests.md) | Stopping a cancellation | `cancellation_of_a_revoked_owner_stops_when_that_owner_gets_a_key` |
| [key-rotation-cancels-requests](bugs/key-rotation-cancels-requests.md) | Withdrawing a record | `failed_creation_of_the_first_key_leaves_the_group_open` |
| [key-count-stops-group](bugs/key-count-stops-group.md) | Fragments | `key_list_larger_than_a_control_message_reaches_the_peers` |
| [revoked-key-keeps-working](bugs/revoked-key-keeps-working.md) | Repeating a failed read | `failed_read_of_the_file_is_repeated` |
| [revoked-key-keeps-working](bugs/revoked-key-keeps-working.md) | Only a refused connection means stopped | `refused_handshake_is_no_stopped_group` |
| [revoked-key-keeps-working](bugs/revoked-key-keeps-working.md) | Revoking again at each poll | `revocation_by_name_covers_a_key_that_the_node_receives_meanwhile` |
| [revoked-key-keeps-working](bugs/revoked-key-keeps-working.md) | Requiring all lists in a stopped group | `revocation_in_a_stopped_group_succeeds_only_with_the_lists_of_all_nodes` |
| [revoked-key-keeps-working](bugs/revoked-key-keeps-working.md) | 503 on an isolated node | `isolated_node_answers_only_monitoring_keys` |
| [wrong-data-directory](bugs/wrong-data-directory.md) | The check of the previous directory | `node_waits_for_the_files_of_its_previous_data_directory` |
| [wrong-data-directory](bugs/wrong-data-directory.md) | The check of the authority | `node_refuses_the_data_directory_of_another_installation` |
| [up-discards-earlier-files](bugs/up-discards-earlier-files.md) | The import of stores and that of keys, each alone | `smaller_group_has_the_requests_deletions_and_keys_that_its_node_missed` |
| [up-discards-earlier-files](bugs/up-discards-earlier-files.md) | Keeping an invalid cluster file | `cluster_file_with_an_error_is_not_replaced` |
| [usage-differs-from-responses](bugs/usage-differs-from-responses.md) | Counting a prompt once | `usage_counts_a_prompt_once_as_the_response_does` |
| [compaction-retains-too-much](bugs/compaction-retains-too-much.md) | Stopping at the first long message | `retained_user_messages_take_at_most_half_of_the_context` |
| [numeric-label-is-rewritten](bugs/numeric-label-is-rewritten.md) | Keeping the text | `numeric_label_keeps_its_digits` |
| [timings-cover-first-choice](bugs/timings-cover-first-choice.md) | Selecting the last choice | `timings_cover_the_choice_that_ends_last` |
| [chat-choices-start-out-of-order](bugs/chat-choices-start-out-of-order.md) | The delay | `chat_choices_start_in_the_order_of_their_indexes` |
| [failed-stream-names-one-choice](bugs/failed-stream-names-one-choice.md) | `choice_request_ids` | `outage_ends_each_choice_with_its_id_and_last_index` |
| [response-chain-has-no-size-limit](bugs/response-chain-has-no-size-limit.md) | The limit | `response_chain_is_refused_above_the_size_limit` |
| [system-fingerprint](bugs/system-fingerprint.md) | The hash of the time | `system_fingerprint_changes_with_the_time_that_the_prompt_has` |
| [reference-ignores-settings](bugs/reference-ignores-settings.md) | The text options | `reference_uses_the_template_and_numerics_of_the_cluster_file` |
| [refused-call-counts-in-usage](bugs/refused-call-counts-in-usage.md) | Refusing before any write; the switch saved and deleted the choices | `refused_call_starts_no_choice_and_adds_no_usage` |
| [refused-attempt-erases-acknowledged-call](bugs/refused-attempt-erases-acknowledged-call.md) | Counting all choices for the queue; the test then hung | `refused_call_starts_no_choice_and_adds_no_usage` |
| [refused-attempt-erases-acknowledged-call](bugs/refused-attempt-erases-acknowledged-call.md) | One admission for all choices | `concurrent_attempts_join_one_call_that_exceeds_the_limit_of_an_empty_queue` |
| [retry-creates-erased-choice](bugs/retry-creates-erased-choice.md) | Joining later choices; the switch submitted each again | `retry_does_not_create_an_erased_choice_again` |
| [retry-needs-previous-response](bugs/retry-needs-previous-response.md) | The join after a failed preparation | `retry_joins_a_response_whose_previous_response_is_erased` |
| [retry-needs-previous-response](bugs/retry-needs-previous-response.md) | The join after a parse error | `retry_joins_a_saved_call_whose_body_the_parser_now_refuses` |
| [deletion-on-full-disk](bugs/deletion-on-full-disk.md) | Finishing an erasure in the log and in the table, each alone | `repeated_deletion_completes_an_interrupted_erasure` |
| [erasure-fills-disk](bugs/erasure-fills-disk.md) | Truncating the log between transactions | `erasure_of_large_requests_fits_in_the_reserve` |
| [erasure-fills-disk](bugs/erasure-fills-disk.md) | The salvage's intermediate commits | `salvage_does_not_keep_the_store_in_its_log` |
| [erasure-fills-disk](bugs/erasure-fills-disk.md) | Parts of 960 bytes | `upgraded_store_of_format_1_is_at_most_1_5_times_as_large` (new) |
| [full-disk-refuses-deletions](bugs/full-disk-refuses-deletions.md) | Overwriting the log in place | `deletion_on_a_nearly_full_disk_releases_no_space_and_survives_a_crash` |
| [full-disk-refuses-deletions](bugs/full-disk-refuses-deletions.md) | Keeping the log at a clean stop | `clean_stop_on_a_nearly_full_disk_keeps_the_space_of_the_log` |
| [full-disk-refuses-deletions](bugs/full-disk-refuses-deletions.md) | Counting free pages | `free_pages_count_as_free_disk_space` |
| [listing-cursor-ends-with-its-request](bugs/listing-cursor-ends-with-its-request.md) | The order in `next_after` (new case) and the page ends, each alone | `paging_continues_after_the_last_request_of_a_page_is_deleted` |
| [listing-cursor-ends-with-its-request](bugs/listing-cursor-ends-with-its-request.md) | Sharing a page end | `page_end_reaches_every_node_and_survives_the_restart_of_each` |
| [listing-cursor-ends-with-its-request](bugs/listing-cursor-ends-with-its-request.md) | Refreshing a page end | `repeated_page_end_counts_from_its_latest_page` (new) |
| [unreadable-sector-stops-group](bugs/unreadable-sector-stops-group.md) | The salvage's reader | `test_group_serves_after_an_unreadable_block_on_one_node` (new) |
| [unreadable-sector-stops-group](bugs/unreadable-sector-stops-group.md) | Writing whole blocks | `unreadable_last_block_is_overwritten_whole` |
| [unreadable-sector-stops-group](bugs/unreadable-sector-stops-group.md) | Erasing a file with an unreadable counter (new case) | `unreadable_file_is_erased_at_once_beside_current_stores_and_after_the_timeout_beside_equally_new_ones` |
| [quarantined-file-keeps-deleted-text](bugs/quarantined-file-keeps-deleted-text.md) | Erasing a log without its database | `quarantined_log_without_its_database_is_erased` |
| [quarantined-file-keeps-deleted-text](bugs/quarantined-file-keeps-deleted-text.md) | Erasing copied text after a crash | `file_that_timed_out_just_before_a_crash_loses_the_text_of_its_copied_records` |
| [old-disk-erases-requests](bugs/old-disk-erases-requests.md) | A deleted retry's marker | `deletion_of_a_retry_reaches_only_its_own_submission_on_a_disk_of_format_3` |
| [old-disk-erases-requests](bugs/old-disk-erases-requests.md) | A deleted call's marker | `deletion_of_choice_0_reaches_a_later_choice_on_a_disk_of_format_3` |
| [interrupted-deletion-leaves-duplicate](bugs/interrupted-deletion-leaves-duplicate.md) | Erasing duplicates first, and their later choices, each alone | `deletion_that_is_repeated_after_a_crash_at_any_point_erases_every_choice_of_a_duplicate` |
| [drain-refuses-resume](bugs/drain-refuses-resume.md) | Delaying the interruption in a drain | `drain_waits_for_the_resume_of_a_broken_stream_in_the_next_epoch` |
| [unstored-request-expires-early](bugs/unstored-request-expires-early.md) | Keeping the age in the upgrade | `upgrade_and_salvage_of_format_3_keep_the_age_of_a_request_with_its_own_retention` |
| [upgrade-erases-store](bugs/upgrade-erases-store.md) | Skipping embedded frames | `salvage_of_format_3_ignores_the_frames_in_the_client_bytes_of_a_damaged_request` |
| [torn-deletion-changes-usage](bugs/torn-deletion-changes-usage.md) | Omitting the tombstone and the marker, each alone | `deletion_that_a_power_loss_tears_counts_its_request_once` (new) |
| [salvage-undoes-cancellation](bugs/salvage-undoes-cancellation.md) | Keeping the cancellation | `cancelled_request_with_damaged_tokens_generates_only_those_again` (new) |
| [failover-expires-resumed-request](bugs/failover-expires-resumed-request.md) | The limit on a write's age and the listed phase, each alone | `call_on_restored_disks_does_not_shorten_the_retention_of_a_completion_that_they_lack` (new) |
| [merge-changes-final-output](bugs/merge-changes-final-output.md) | The proof of staleness at formation | `pending_cancellation_on_a_restored_disk_yields_to_a_completion_beyond_its_release_limit` (new) |
| [constraint-changes-escapes](bugs/constraint-changes-escapes.md) | `\u` escapes and `\/`, each alone | `content_masks_allow_exactly_the_valid_values_in_every_spelling` |
| [constraint-changes-escapes](bugs/constraint-changes-escapes.md) | `\u` escapes in arguments | `valid_arguments_reach_the_client_unchanged_in_every_format` |
| [constraint-changes-escapes](bugs/constraint-changes-escapes.md) | Masking escaped ASCII in constants | `a_constant_has_only_the_escapes_that_encoders_write` |
| [constraint-changes-escapes](bugs/constraint-changes-escapes.md) | No escape as a substitute | `an_escape_in_a_constant_never_replaces_a_masked_token` |
| [constraint-changes-numbers](bugs/constraint-changes-numbers.md) | Exponents | `a_valid_number_keeps_its_value` |
| [constraint-changes-numbers](bugs/constraint-changes-numbers.md) | Masking a mantissa outside the bounds | `a_mantissa_outside_the_bounds_is_masked` |
| [constraint-changes-numbers](bugs/constraint-changes-numbers.md) | Exact integers above 2^53 | `multiples_formats_and_references_are_exact` |
| [constraint-changes-numbers](bugs/constraint-changes-numbers.md) | Refusing integers beyond 64 bits | `integers_that_the_parser_rounds_are_refused` |
| [constraint-fails-after-recovery](bugs/constraint-fails-after-recovery.md) | Retrying with a new parser (new case) | `a_long_string_does_not_exhaust_the_lexer_states` |
| [constraint-fails-after-recovery](bugs/constraint-fails-after-recovery.md) | Lexer states for replayed bytes; the test was stopped after 300 s | `a_long_string_does_not_exhaust_the_lexer_states` |
| [constraint-changes-numbers](bugs/constraint-changes-numbers.md) | The rounded constants of saved grammars | `a_saved_definition_keeps_its_rounded_constants` |
| [constraint-fails-after-recovery](bugs/constraint-fails-after-recovery.md) | Masks without an own thread; the test then hung | `queued_requests_have_no_threads_and_a_lack_of_threads_fails_no_mask` |
| [schema-aborts-node](bugs/schema-aborts-node.md) | The child process and the bound on a call's parsers, each alone | `every_schema_is_served_or_refused` |
| [schema-aborts-node](bugs/schema-aborts-node.md) | The limit on Earley items | `an_ambiguous_schema_reaches_its_memory_bound_at_the_same_token_after_an_interruption` |
| [masks-change-tool-arguments](bugs/masks-change-tool-arguments.md) | One compilation of the whole schema | `a_reference_to_the_root_means_all_arguments` |
| [masks-change-tool-arguments](bugs/masks-change-tool-arguments.md) | Additional keys | `a_function_may_take_a_map` |
| [masks-change-tool-arguments](bugs/masks-change-tool-arguments.md) | Unpadded values | `a_template_without_line_feeds_around_values_gets_none` |
| [masks-change-tool-arguments](bugs/masks-change-tool-arguments.md) | An end tag inside a string | `a_string_may_mention_its_end_tag` |
| [masks-change-tool-arguments](bugs/masks-change-tool-arguments.md) | No text as a substitute for a tag | `no_text_replaces_a_masked_tag_after_a_string` |
| [masks-change-tool-arguments](bugs/masks-change-tool-arguments.md) | `nullable` | `multiples_formats_and_references_are_exact` |
| [masks-change-tool-arguments](bugs/masks-change-tool-arguments.md) | A first brace without calls | `a_reply_without_calls_may_be_json_in_every_format` |
| [trivial-property-names-is-refused](bugs/trivial-property-names-is-refused.md) | Ignoring the keyword | `multiples_formats_and_references_are_exact` |
| [reasoning-budget-leaks-end-tag](bugs/reasoning-budget-leaks-end-tag.md) | The line feeds and masking a second tag, each alone | `reasoning_is_closed_at_its_budget` |
| [reference-rejects-failed-record](bugs/reference-rejects-failed-record.md) | No further token after an error | `the_token_at_which_a_record_failed_is_not_generated` |
| [chat-page-changes-characters](bugs/chat-page-changes-characters.md) | The page; that of 0.5.0 was served | `test_page_shows_and_copies_the_characters_of_the_reply`, `test_copied_html_keeps_line_breaks` |
| [chat-page-keeps-conversation](bugs/chat-page-keeps-conversation.md) | The page; that of 0.5.0 was served | `test_deletion_that_erased_nothing_is_reported`, `test_deletion_names_an_absent_node`, `test_sign_out_needs_no_node`, `test_next_user_gets_nothing_of_a_revoked_user` |
| [chat-page-waits-for-paused-node](bugs/chat-page-waits-for-paused-node.md) | The page; that of 0.5.0 was served | `test_deletion_ends_while_the_node_is_paused`, `test_status_reports_a_paused_node` |
| [chat-page-oversized-draft](bugs/chat-page-oversized-draft.md) | The page; that of 0.5.0 was served | `test_oversized_draft_keeps_the_conversation` |
| [chat-page-sends-key-to-other-program](bugs/chat-page-sends-key-to-other-program.md) | The check of the group's ID | `test_other_program_at_the_address_of_a_node_gets_no_key` |
| [added-api-name-breaks-clients](bugs/added-api-name-breaks-clients.md) | Keeping added names out of the main certificate | `added_api_names_break_no_existing_client` |
| [added-api-name-breaks-clients](bugs/added-api-name-breaks-clients.md) | Preferring the main certificate | `added_wildcard_does_not_displace_the_certificate_of_an_original_name` (new) |
| [added-api-name-breaks-clients](bugs/added-api-name-breaks-clients.md) | Recording the names of added machines | `api_name_that_was_the_name_of_an_added_machine_breaks_no_existing_client` |
| [rotation-keeps-api-certificate](bugs/rotation-keeps-api-certificate.md) | The new key | `rotation_invalidates_the_api_certificate_of_a_lost_machine` |
| [rotation-keeps-api-certificate](bugs/rotation-keeps-api-certificate.md) | The old key's signature in the chain | `rotations_break_no_existing_client` |
| [bundle-overwrites-own-certificate](bugs/bundle-overwrites-own-certificate.md) | Serving the copy | `own_api_certificate_outlasts_a_rebuilt_bundle` |
| [bundle-overwrites-own-certificate](bugs/bundle-overwrites-own-certificate.md) | Recognizing a certificate of an earlier `init` | `interrupted_copy_of_a_new_bundle_does_not_pin_the_old_api_certificate` (new) |
| [doctor-passes-faults](bugs/doctor-passes-faults.md) | The checks of the key, the hashes, the template and the store's format, each alone | `local_check_fails_for_each_file_that_stops_the_node` |
| [doctor-passes-faults](bugs/doctor-passes-faults.md) | Failing for a missing and for a reduced group, each alone | `group_check_fails_while_two_nodes_are_not_connected` |
| [keys-uses-old-directory](bugs/keys-uses-old-directory.md) | Changing every directory | `command_without_a_name_reaches_the_running_node_beside_an_old_directory` |
| [alerts-without-quorum](bugs/alerts-without-quorum.md) | The average in each of the four rules | `test_rules_use_real_metrics_and_fire_on_edited_values` |
| [absent-cable-address](bugs/absent-cable-address.md) | Starting without the address | `machines_start_and_fail_over_while_their_cables_to_the_absent_machine_have_no_address` |
| [kv-overflow-hangs](bugs/kv-overflow-hangs.md) | The capacity in the limit on drafts | `drafts_and_forced_tokens_end_at_the_kv_capacity_like_sampled_tokens` |
| [kv-overflow-hangs](bugs/kv-overflow-hangs.md) | The refusal | `a_scored_prompt_beyond_the_kv_memory_is_refused` |
| [hung-thread-delays-refusal](bugs/hung-thread-delays-refusal.md) | Everything; the spinning case ran on 0.5.0, and took 31.9 s | `test_group_refuses_within_two_seconds_of_a_hang` |
| [hung-thread-delays-refusal](bugs/hung-thread-delays-refusal.md) | Watching an idle leader | `test_group_refuses_within_two_seconds_of_a_hang` |
| [catch-up-starves-heartbeats](bugs/catch-up-starves-heartbeats.md) | The window | `heartbeats_pass_bulk_data_on_a_slow_control_link` |
| [large-replies-end-epochs](bugs/large-replies-end-epochs.md) | A page's limit on label bytes | `page_of_many_labels_is_bounded_by_bytes` |
| [large-replies-end-epochs](bugs/large-replies-end-epochs.md) | The limit on replies and omitting the presentation, each alone | `large_presentation_is_sent_to_few_streams_at_once_and_to_no_reattached_one` |
| [logits-exceed-message-limit](bugs/logits-exceed-message-limit.md) | The vocabulary in the limit on rows | `the_logits_of_a_step_fit_into_one_message` |
| [readmission](bugs/readmission.md) | Admission at the start of an epoch | `node_that_fails_while_joining_and_cable_that_loses_data_are_retried_ever_later` |
| [readmission](bugs/readmission.md) | Further sources of the copy | `machine_rejoins_although_it_cannot_dial_the_last_member` |
| [excluded-node-holds-stream](bugs/excluded-node-holds-stream.md) | Ending the streams; the test was stopped after 300 s | `stream_on_an_excluded_machine_ends_long_before_the_grace_period` |
| [calls-wait-without-a-bound](bugs/calls-wait-without-a-bound.md) | The deadline | `call_that_waits_for_a_disk_has_a_deadline` |
| [calls-wait-without-a-bound](bugs/calls-wait-without-a-bound.md) | Ending waiting streams; the test then hung | `exclusion_ends_a_stream_only_outside_an_epoch` |
| [blocked-prompt-starves-owners](bugs/blocked-prompt-starves-owners.md) | Passing the turn | `a_prompt_that_waits_for_memory_does_not_block_the_longer_prompt_of_another_account` |
| [cancellation-waits-for-store-scan](bugs/cancellation-waits-for-store-scan.md) | The leader's early listing | `running_requests_are_listed_during_the_first_scan` |
| [cancellation-waits-for-store-scan](bugs/cancellation-waits-for-store-scan.md) | Its use in an action | `cancellation_stops_a_running_request_before_the_full_listing_starts` (new) |
| [overlapping-pauses-give-503](bugs/overlapping-pauses-give-503.md) | The lease's credit for a pause | `overlapping_pauses_of_600_ms_end_no_epoch_and_no_lease` |
| [frozen-node-counts-as-trial](bugs/frozen-node-counts-as-trial.md) | The write without the flag | `node_that_froze_in_the_control_period_fails_no_trial` |
| [suspect-waits-for-ever](bugs/suspect-waits-for-ever.md) | The halving (new case) | `suspect_completes_in_epochs_that_are_shorter_than_its_control_period` |
| [suspect-waits-for-ever](bugs/suspect-waits-for-ever.md) | The run in the fifth epoch | `suspect_completes_in_epochs_of_less_than_2_s` |
| [token-gap-bound](bugs/token-gap-bound.md) | The pause for scored prompts | `scored_prompt_keeps_the_gap_limit_under_a_low_rate_floor` |
| [memory-exceeds-limit](bugs/memory-exceeds-limit.md) | The limit on a step's rows | `follower_stays_within_the_least_memory_limit_that_it_accepts` |
| [replaced-machine-forms-second-group](bugs/replaced-machine-forms-second-group.md) | Recognizing a superseded process | `replaced_process_forms_no_reduced_group_until_it_has_caught_up_again` |
| [failover-on-stale-stores](bugs/failover-on-stale-stores.md) | The refusal, 503 for an unknown ID and 503 for a deletion by label, each alone | `failover_refuses_an_empty_store_and_never_denies_a_request_that_the_absent_machine_may_hold` |
| [failover-on-stale-stores](bugs/failover-on-stale-stores.md) | The file `merged-epoch` | `failover_refuses_an_empty_store_that_has_only_begun_a_merge` |
| [drain-reports-success-early](bugs/drain-reports-success-early.md) | Counting requests that the scheduler does not hold | `drain_waits_for_a_request_that_the_scheduler_dropped_for_lack_of_kv_memory` (new) |
| [drain-reports-success-early](bugs/drain-reports-success-early.md) | Following the members' latest command | `node_that_missed_a_drain_or_its_cancellation_follows_the_group` |
| [drain-reports-success-early](bugs/drain-reports-success-early.md) | Dropping a drain after an absence | `ended_drain_does_not_return_with_an_absent_node`, `failed_drain_of_an_isolated_node_does_not_reach_the_group_that_served_without_it` |
| [drain-reports-success-early](bugs/drain-reports-success-early.md) | Taking over a missed drain | `drain_lasts_until_a_member_that_missed_the_command_has_restarted_too` |
| [drain-refuses-resume](bugs/drain-refuses-resume.md) | Admitting a resume | `drain_admits_the_resume_of_an_earlier_interruption_while_another_request_runs` (new) |
| [expiring-request-is-listed-as-failed](bugs/expiring-request-is-listed-as-failed.md) | Omitting it from listings | `expired_request_is_deleted_but_not_listed` |
| [failover-expires-resumed-request](bugs/failover-expires-resumed-request.md) | The epoch's age as a limit | `group_that_may_lack_writes_starts_the_retention_of_an_interrupted_request_again` |
| [late-expiry](bugs/late-expiry.md) | Keeping the age at a cancellation | `cancellation_of_an_interrupted_request_keeps_its_age` |
| [late-expiry](bugs/late-expiry.md) | Asking each member | `old_disk_of_the_leader_does_not_delay_the_expiry` |
| [late-expiry](bugs/late-expiry.md) | Keeping the age in a join | `merge_with_an_unconfirmed_cancellation_keeps_the_age` |
| [late-expiry](bugs/late-expiry.md) | Copying that age to the other stores | `merge_with_a_cancelled_copy_on_an_old_disk_keeps_the_age_of_a_completion` (new) |
| [late-expiry](bugs/late-expiry.md) | Saving the clock at a shutdown | `shutdown_saves_the_age_of_an_ended_request` (new) |
| [late-expiry](bugs/late-expiry.md) | Saving the clock every 5 s | `idle_store_saves_the_age_of_an_ended_request_before_a_crash` (new) |
| [flipped-bit-in-page-structure](bugs/flipped-bit-in-page-structure.md) | The page checksums | `flipped_bit_in_the_free_list_overwrites_no_record`, `flipped_bit_in_a_cell_size_truncates_no_record` |
| [flipped-bit-in-page-structure](bugs/flipped-bit-in-page-structure.md) | Refusing a header of zeros | `log_whose_header_is_overwritten_with_zeros_is_salvaged` |
| [flipped-bit-in-page-structure](bugs/flipped-bit-in-page-structure.md) | The progress handler | `check_of_all_pages_reports_progress` |
| [merge-changes-final-output](bugs/merge-changes-final-output.md) | A stale cancellation yields to a completion | `cancellation_on_a_restored_disk_yields_to_a_completion_beyond_its_release_limit` |
| [memory-exceeds-limit](bugs/memory-exceeds-limit.md) | The reserve in the default KV memory | `default_kv_memory_leaves_room_for_the_measured_peak` |
| [memory-exceeds-limit](bugs/memory-exceeds-limit.md) | Dropping the tokenizers of a draft model's check | `node_with_a_draft_model_loads_within_the_limit_that_its_refusal_names` (new assertion) |
| [cable-without-data](bugs/cable-without-data.md) | Ordering suspected cables by epoch | `healed_cables_do_not_hide_a_node_whose_cables_lose_data` |
| [logits-exceed-message-limit](bugs/logits-exceed-message-limit.md) | A quarter of a step for prompts | `batch_slots_leave_a_quarter_of_a_small_step_to_an_interactive_prompt` |
| [constraint-changes-numbers](bugs/constraint-changes-numbers.md) | One draw for a run and its substitute | `valid_integers_keep_their_probabilities` |
| [constraint-changes-numbers](bugs/constraint-changes-numbers.md) | The next choice after a discarded fraction | `a_discarded_run_gives_its_probability_to_the_whole_mask` |
| [constraint-fails-after-recovery](bugs/constraint-fails-after-recovery.md) | Refilling the fuel in a replay | `each_replayed_token_has_the_fuel_of_one_mask` |
| [tentative-tokens-exceed-kv-capacity](bugs/tentative-tokens-exceed-kv-capacity.md) | Counting only released tokens | `tentative_tokens_need_no_kv_capacity` |
| [tentative-tokens-exceed-kv-capacity](bugs/tentative-tokens-exceed-kv-capacity.md) | Releasing a run only up to the capacity | `an_accepted_run_is_released_up_to_the_kv_capacity` |
| [hung-request-service-never-exits](bugs/hung-request-service-never-exits.md) | Announcing the stall and ending the epoch, each alone | `hung_request_service_ends_the_epoch` |
| [hung-request-service-never-exits](bugs/hung-request-service-never-exits.md) | Yielding every 100 ms | `backlog_of_the_request_service_ends_no_epoch` |
| [hung-request-service-never-exits](bugs/hung-request-service-never-exits.md) | The watchdog; the test ran only without it | `test_hung_request_service_causes_refusal_and_exit` |
| [hung-space-check](bugs/hung-space-check.md) | Ending the epoch | `work_without_progress_halts_every_node`, `hung_check_of_the_free_space_ends_the_epoch_and_keeps_its_node_out` |
| [divergence-notice-is-lost](bugs/divergence-notice-is-lost.md) | The leader's send | `notice_of_a_real_divergence_passes_a_slow_cable` |
| [packet-loss-ends-epochs](bugs/packet-loss-ends-epochs.md) | The socket option | `three_retransmissions_take_less_than_a_second_where_the_kernel_permits`, `both_ends_of_a_control_connection_have_the_short_retransmission_timeout` |
| [cable-without-data](bugs/cable-without-data.md) | The suspension | `node_that_fails_while_joining_and_cable_that_loses_data_are_retried_ever_later` |
| [listing-cursor-ends-with-its-request](bugs/listing-cursor-ends-with-its-request.md) | Waiting for the read barrier | `every_member_has_a_page_end_before_its_page_is_returned` |
| [old-disk-erases-requests](bugs/old-disk-erases-requests.md) | Rejecting only provisional requests; the switch also rejected those that had missed an epoch | `unconfirmed_resume_on_a_replaced_disk_does_not_erase_its_request`, `restored_group_keeps_an_acknowledged_request_of_a_newer_disk` |
| [old-disk-erases-requests](bugs/old-disk-erases-requests.md) | The second write | `restored_group_keeps_an_acknowledged_request_of_a_newer_disk` |
| [old-disk-erases-requests](bugs/old-disk-erases-requests.md) | Saving no hashes; the switch saved a deletion marker | `deletion_in_a_reduced_group_saves_no_hash` |
| [usage-differs-from-responses](bugs/usage-differs-from-responses.md) | Two writes for a deletion | `usage_is_exact_after_a_deletion_that_only_the_absent_leader_saved` |
| [upgrade-erases-store](bugs/upgrade-erases-store.md) | Choosing the reader only by index pages | `upgrade_ignores_a_frame_in_client_bytes` |
| [deletion-leaves-later-choices](bugs/deletion-leaves-later-choices.md) | The filter if choice 0 cannot be read | `first_id_covers_the_later_choices_after_its_own_record_is_erased` |
| [listing-trusts-unconfirmed-tombstone](bugs/listing-trusts-unconfirmed-tombstone.md) | The last confirmed state | `first_listing_has_a_request_whose_tombstone_is_not_confirmed` |
| [up-discards-earlier-files](bugs/up-discards-earlier-files.md) | The configured retention in an import | `import_of_format_3_keeps_the_age_under_the_configured_retention` |
| [up-discards-earlier-files](bugs/up-discards-earlier-files.md) | Importing keys once; the switch replaced a corrupt list at each start | `keys_of_a_removed_node_do_not_replace_a_later_corrupt_list` |
| [python-helper-repeats-log-probability](bugs/python-helper-repeats-log-probability.md) | The opening chunks | `python_stream_helper_gets_an_opening_chunk_for_each_later_choice` |
| [constraint-changes-escapes](bugs/constraint-changes-escapes.md) | A fraction on any last component of a duration | `multiples_formats_and_references_are_exact` |
| [revoked-key-keeps-working](bugs/revoked-key-keeps-working.md) | Remembering an absent node's unreadable file | `revocation_by_owner_fails_while_a_node_that_reported_an_unreadable_key_file_is_absent` |
| [drain-reports-success-early](bugs/drain-reports-success-early.md) | Taking over a drain at a heartbeat | `member_takes_over_a_drain_from_a_holder_that_stops_before_the_next_tick` |
| [idle-node-polls](bugs/idle-node-polls.md) | Waiting for a step and for a change of the keys, each alone | `idle_leader_polls_neither_for_steps_nor_for_revocations` |
| [usage-differs-from-responses](bugs/usage-differs-from-responses.md) | Subtracting the forced tokens from the output | `scored_prompt_of_one_token_counts_once_in_the_daily_usage_and_the_listing` |
| [full-disk-refuses-deletions](bugs/full-disk-refuses-deletions.md) | The preallocation, and its repetition after a truncation of the log, each alone | `database_and_log_have_preallocated_blocks_after_a_write_and_after_a_deletion` (new) |

## Not covered

Only the named part of each fix was disabled. A fixed bug without a row says in its own file that a test failed without
the fix, and that run was not repeated. The one exception is the [checker of API histories](bugs/api-history-misses-defects.md),
whose tests are planted defects. Four open bugs have no fix to disable:
[mimo-flash-fp8-is-refused](bugs/mimo-flash-fp8-is-refused.md), [slow-node-in-reduced-group](bugs/slow-node-in-reduced-group.md),
[split-with-mixed-quantizations](bugs/split-with-mixed-quantizations.md) and
[tool-choice-none-returns-markup](bugs/tool-choice-none-returns-markup.md).

`a_restored_request_has_the_masks_of_an_uninterrupted_one` passes without the [refill of the fuel](bugs/constraint-fails-after-recovery.md)
and without the retry, so its comparison was never seen to fail. The refill has its own test above.

These were not disabled:

- The call of `contain_panics` has no test, since no input is known that makes the decoder panic.
- The limit on the KV disk's write queue.
- The [atomic submission](bugs/refused-attempt-erases-acknowledged-call.md) and the
  [schema compiler](bugs/constraint-changes-escapes.md) replaced designs, so their switches only imitate parts of the old
  ones. For a [large divisor](bugs/accepted-schema-fails.md), only the test's first case was seen to fail, over HTTP on an
  earlier build.
