# Keeping client text out of control tokens

## Problem

Transformers renders a template to one string and then looks for special tokens in all of it. A pasted `<|im_end|>`
therefore ends the turn. We need the template's own spellings to be tokens and the client's to be text, with IDs equal to
those of Transformers for all other input.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Render with placeholders and substitute the content afterwards | Templates inspect content (`split('</think>')`, `startswith`, `trim`), so the output would differ. Not built |
| Encode template text and client text separately | A merge can span the boundary (`\n` + `\n`), so IDs would differ. Not built |
| The library's `encode_special_tokens` switch on each segment | It leaves `<tool_call>`, which Qwen does not mark as special, and each segment would count as the start of a text for SentencePiece's prefix. Not built |
| **Break spellings in client text before rendering; give the library random aliases** | Chosen |

A noncharacter goes into each spelling in client text, so the spellings that survive rendering are the template's. Those
are replaced by aliases with a 128-bit nonce, the breaks are removed, and the library encodes the whole prompt in one
call. A string's unfinished spelling at its end is broken too, because a template may join two messages directly. A
property test covers that case and client text that has the noncharacters itself.

## Time

`caldera tokenize` on one chat message, test profile, one run each on an idle 32-core machine, in seconds. The figures
include loading the tokenizer, which the first row shows alone.

| Input | SmolLM2 (byte-level) | narrow-96 (SentencePiece) |
|---|---|---|
| None | 0.31 | 0.28 |
| 100,000 letters on one line, 50,000 blank lines | 0.34 | 0.33 |
| Ten times that | 0.67 | 0.36 |
| 300 kB of prose | 0.31 | 0.28 |
| 3 MB of prose | 0.33 | 0.90 |

## What the comparison with Transformers found

- `AutoTokenizer` 5.27 rebuilds SmolLM2's pre-tokenizer from the class name, and drops the `Digits` stage of the published
  `tokenizer.json`. It differs from that file on 181 of our 515 test strings, which are rich in digits and whitespace. We
  follow the file, whose digit stage the GGUF name `smollm` also implies. On Granite the two agree.
- The GGUF name `refact` stands for digit splitting, but Granite 3.1's `tokenizer.json` has none. For Granite architectures
  we read the name as plain GPT-2 splitting, and the IDs then equal those of Transformers.
- A template written by us from the constructs of published ones passed, and hid two differences. 55 published templates
  with 6 conversations each, against Transformers' renderer, gave 186 equal renderings, 18 different ones and 6 errors; in
  76 we refuse the tool format, and in 44 Transformers raises. All 6 errors were one cause: MiniJinja iterates over `none`, so
  Qwen3-Coder's `tools is iterable and tools | length > 0` failed for every request without tools. Ten differences were
  floats (`0.00001` for `1e-05`). Both are fixed. Passing `tools = []` would also have cured the error, but templates that test
  `tools is not none` would then print a tool header. The other 8 remain: Granite's calls, which we add to the content on
  purpose (2), a float inside a printed dictionary (3), and HTML escaping after `safe` (3).

## Detailed rules

Control tokens are the
special tokens, and the added tokens that are markup, such as `<tool_call>` or `｜DSML｜`. A request gets 400 if the
template would assemble one from a key that it also looks up, or if escaping the keys against that changes the text.
