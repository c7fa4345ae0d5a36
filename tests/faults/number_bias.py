"""A `logit_bias` with which a generated model writes no number that fails its request."""

import itertools
import string


def create_number_bias() -> dict[str, int]:
    """Suppresses the tokens that start or continue a number, also in a notation that JSON lacks.

    A forbidden number fails a request. With this bias, the only digits are the substitutes that a schema allows.
    """
    letters = string.ascii_lowercase
    words = [
        prefix + word
        for word in [*letters, *map("".join, itertools.product(letters, repeat=2))]
        for prefix in ("", " ")
    ]
    pieces = [" ", *string.digits, *string.ascii_uppercase, *string.punctuation, *words]
    # The layout of crates/checkpoint/src/generate/tokenizer.rs.
    vocabulary = [*enumerate(map(chr, range(128)), 5), *enumerate(pieces, 1000)]
    # Whitespace would otherwise replace every masked digit and colon, up to the token limit.
    number_pieces = {*string.digits, *".eE+-/xXb:^*_'kKMB", "bn", "ee", ""}
    return {str(token_id): -100 for token_id, piece in vocabulary if piece.strip() in number_pieces}


NUMBER_BIAS = create_number_bias()
