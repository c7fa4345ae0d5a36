# `caldera reference --config` reported correct replies as wrong

**Found by** two models that tested request histories and the operator's commands.

**Cause.** The command built its own text options, without `chat_template`, `template_date` and `time_zone`. It also ignored the file's `precision`, `kv_type` and `quantize`.

**Fix.** Nodes and the reference share `Settings::get_text_options`. The numeric settings apply unless an option replaces them.

**Test.** `caldera/tests/reference_settings.rs`.
