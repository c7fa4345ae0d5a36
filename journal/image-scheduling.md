# Saving, caching and scheduling images

**Problem.** A request with images must continue with the same tokens after a crash, and share no KV with another image, although
all images have the same placeholder tokens. A page takes seconds to encode, during which other replies must continue.

## What a request saves

The node that receives the call resizes each image, and the request saves the tiles as PNG files: 76 KB for an A4 drawing.

| Option | Why not |
|---|---|
| The client's file | Every rank would decode untrusted bytes, and a new version of a decoder could change a saved request's tokens |
| The encoder's rows | 1.9 MB for that page, and the acknowledgement would wait for the encoder |

## The prefix cache

Each image row has a key that is derived from its tile's digest, in place of its token ID. A page's hash also covers the whole
digests. A part of a page matches on the keys alone, so that needs at least 8 rows of a tile. A tile in cached pages is never encoded.

## Which rank encodes

| Option | Why not |
|---|---|
| Split each product across the ranks | Two collectives of 1,024 rows in each layer, and the encoder would need standby copies |
| The receiving node, before it submits | It would take cores from a running group, and encode tiles that are cached |
| **Each rank encodes whole tiles** | Chosen. It needs no collective, and survives any rank's loss. A single tile uses only one rank, and the two large models have one for each image |

An encoding step has a deadline, and spends the time credit of prompt chunks. Each thread stops after the task in which the deadline
passes, and the next such step continues. The time counts towards the account's fair share, as the rows that chunks would compute in it.
The leader collects the rows, and sends them with the chunk that needs them. It encodes at most
4,096 rows ahead of a prompt, which bounds its memory. Equal tiles, such as blank ones, are encoded once within a cache scope.

On a busy machine, with three ranks of one thread, a stream's gaps had a median of 37 ms alone. While an A4 page was encoded and prefilled, the
median was 112 ms and the maximum 184 ms. A prompt of 20 drawings with low detail took 25.5 s, and another question about them 3.0 s.

## Limits

- The estimated wait omits the encoding time.
- A follow-up decodes and resizes its files again, to get their digests: about 0.2 s of one core for each A4 page.
- The next turn of a chat with images is not prefilled.
- A stored Responses conversation keeps the client's files, besides the tiles.
- Deletion erases the pixels on disk. In memory they are freed, but not overwritten.
