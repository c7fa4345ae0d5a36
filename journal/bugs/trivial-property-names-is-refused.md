# zod's `z.record` got `unsupported_schema`

**Found by** a model that tested the clients. zod 4 writes `"propertyNames": {"type": "string"}`, which restricts nothing.

**Cause and fix.** The keyword was refused whatever its value. That value, `{}` and `true` are now ignored.

**Test.** A case of `multiples_formats_and_references_are_exact`.
