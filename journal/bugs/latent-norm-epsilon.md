# GLM-5's latent norms ignored the declared epsilon

**Found by** a model that tested the model files. Against NumPy with the declared 1e-5, the logits' error was 0.02 at a latent RMS of 0.03, and 0.87 at 0.003.

**Cause.** Caldera followed Transformers, whose GLM-5 inherits DeepSeek's fixed 1e-6. The oracle's latents have an RMS near 1, which hid the difference from llama.cpp.

| Model | Evidence | Epsilon |
|---|---|---|
| GLM-5 | Its repository has no model code. The publisher's training code, `slime_plugins/models/glm5/glm5.py` in THUDM/slime at 6b6a4ac, gives both latent norms the model's epsilon, and the indexer's norm 1e-6. Transformers' pull request 48762 says that vLLM and SGLang use the declared value too | Declared, and 1e-6 for the indexer |
| DeepSeek | vLLM's pull request 35515 says that the publisher's `modeling_deepseek.py` passes no epsilon to these norms | 1e-6 |
| Kimi K2 | It has DeepSeek's architecture. Its own code was not checked | 1e-6, unchanged |

**Fix.** `get_latent_norm_epsilon` selects by architecture. The content hash changes for GLM-5 files that declare another value than 1e-6, so their running
requests and KV pages do not continue across the upgrade. The oracle sets the epsilon of those two norms in Transformers. The effect on the published
weights was not measured.

**Tests.** The `glm_moe_dsa` cases of `tests/oracle`, and `only_models_with_corrected_logits_have_another_hash_than_in_release_0_5`.
