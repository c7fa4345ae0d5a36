"""The rules of the checker, each named after its violation."""

from enum import StrEnum, auto
from typing import NamedTuple


class Rule(StrEnum):
    # Streams
    WRONG_TOKEN_INDEX = auto()
    WRONG_SEQUENCE_NUMBER = auto()
    WRONG_EVENT_ID = auto()
    WRONG_FINAL_EVENTS = auto()
    EVENT_AFTER_END = auto()
    NO_EXPLICIT_END = auto()
    WRONG_LAST_INDEX = auto()
    CHOICE_WITHOUT_ERROR = auto()
    REVISED_TOKEN = auto()
    REVISED_EVENT = auto()
    # Calls and errors
    UNANSWERED_CALL = auto()
    MALFORMED_ERROR = auto()
    UNEXPECTED_ERROR = auto()
    WRONG_RETRY_HEADERS = auto()
    WRONG_CHOICES = auto()
    WRONG_TIMINGS = auto()
    WRONG_ABSENT_NODES = auto()
    FOREIGN_ACCESS = auto()
    REVOKED_KEY_SERVED = auto()
    FORBIDDEN_CACHE_HIT = auto()
    LOW_CACHE_HIT_RATE = auto()
    CONFLICT_ACCEPTED = auto()
    REVISED_RESULT = auto()
    # The life cycle of a request
    LOST_REQUEST = auto()
    LOST_TOKENS = auto()
    REVISED_OUTCOME = auto()
    DELETION_UNDONE = auto()
    CANCELLATION_UNDONE = auto()
    SPURIOUS_CANCELLATION = auto()
    SPURIOUS_INTERRUPTION = auto()
    REQUEST_FAILED = auto()
    DUPLICATE_REQUEST = auto()
    RETRY_REFUSED_BY_DRAIN = auto()
    REFUSED_REQUEST_SAVED = auto()
    LATE_EXPIRY = auto()
    # Output
    WRONG_TOKEN = auto()
    WRONG_RESULT = auto()
    WRONG_STREAMED_TEXT = auto()
    STOP_STRING_IN_TEXT = auto()
    TOKEN_LIMIT_EXCEEDED = auto()
    SCHEMA_VIOLATED = auto()
    # Listings and usage
    WRONG_LISTING = auto()
    INCOMPLETE_LISTING = auto()
    WRONG_USAGE = auto()
    # Outages and drains
    SERVED_DURING_OUTAGE = auto()
    TOKEN_DURING_OUTAGE = auto()
    SPURIOUS_OUTAGE = auto()
    INCOMPLETE_DRAIN = auto()
    # Speed limits
    LATE_HALT = auto()
    LATE_REFUSAL = auto()
    LATE_OUTAGE_ERROR = auto()
    LATE_OUTAGE_COMMENT = auto()
    LATE_REVOCATION = auto()
    LATE_INTERRUPTION = auto()
    LATE_DRAIN = auto()
    CACHE_MISS = auto()
    SLOW_FAILOVER = auto()
    SILENT_STREAM = auto()
    SHORT_TIMINGS = auto()
    TIMEOUT_OUTAGE = auto()


# An overloaded machine violates these, so `--no-speed-limits` only reports them.
SPEED_RULES = list(Rule)[list(Rule).index(Rule.LATE_HALT) :]


class Violation(NamedTuple):
    rule: Rule
    description: str

    def fails_run(self, has_speed_limits: bool) -> bool:
        return has_speed_limits or self.rule not in SPEED_RULES
