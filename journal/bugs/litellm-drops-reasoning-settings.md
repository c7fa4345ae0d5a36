# The manual's LiteLLM configuration dropped reasoning settings, and kept abandoned calls running

**Found by** a model that tested clients through LiteLLM 1.116.

**Symptoms.** With status 200, Messages lost `thinking: {"type": "adaptive"}` and `output_config.effort`, so the model did not reason, and lost `temperature` beside
`enabled`. A chat lost each stop string after the fourth. A call without `stream` continued after its client had left, so one SDK call that timed out left three requests running.

**Cause.** The setting that forwards the documents of Messages selects LiteLLM's Anthropic route, which takes an unknown model for an old Claude. That part was a regression
of this version's manual. The other two are LiteLLM's defaults.

**Fix.** Four more settings in the manual's configuration. **Wrong guess:** `supports_adaptive_thinking` alone, which turns `budget_tokens` into `adaptive`.

**Cost.** An existing configuration needs the new lines.

**Tests.** `test_litellm_forwards_reasoning_settings_and_every_stop_string` and `test_litellm_interrupts_an_abandoned_call`. All four cases failed with the earlier configuration.

**Open.** LiteLLM drops further members, which [the manual](../../docs/api.md#gateways) lists. The server gets the body of a valid call without them. No way around that was tried.
`test_known_issue_litellm_forwards_the_cache_salt_and_the_seed_of_messages` shows two.
