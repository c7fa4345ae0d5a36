# MiMo-V2-Flash's FP8 files are refused (open)

**Found by** a model that tested the model files, with a layout that another engine describes: `k_proj` has scales for each KV head, 8 rows instead of 6.

**Cause.** The loader expects one uniform grid of scales for a separate `k_proj`.

**Why it is open.** By that description, some scales of the keys also apply to values, although `v_proj` has the usual shape. A wrong guess would turn a refusal into wrong logits.
The publisher's repository has no code, and its weights were not available.
A second search found only a README, a paper and images in XiaomiMiMo/MiMo-V2-Flash, and no statement of the layout by the publisher.

**Test.** `known_issue_mimo_flash_loads_with_fp8_scales_for_each_kv_head`.
