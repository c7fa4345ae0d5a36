# A `duration` of 1.5 hours became `PT1.5S`

**Found by** a model that tested the clients.

**Cause.** [An earlier fix](constraint-changes-escapes.md) allowed a fraction only for seconds, since pydantic writes no other.
The unit follows the digits, so a model that had written `PT1.5` could only continue with `S`. That fix had considered what
encoders write, and not what models do.

**Fix.** The last component may have a fraction, whatever its unit. Weeks may also stand beside other units, since the mask
had turned Granite's `P2W3D` into `P2W`.

**Cost.** pydantic reads `PT1.5H`, but ajv-formats and zod refuse it. Masking the point instead had turned `PT2.25S` into `PT225S`,
which every validator accepts.

**Test.** `multiples_formats_and_references_are_exact` failed at `PT1.5H` and at `P2W3D` without their fixes.
