"""The field numbers that the decoder reads. A test compares them with src/wire/messages.proto."""

from enum import IntEnum


class ControlMessage(IntEnum):
    PLAYER_UPDATE = 1
    EDGE_STATUS = 2
    REPAIR_REQUEST = 3
    REPAIR_REFUSAL = 4
    FEED_STATUS = 8
    ASSIGNMENT = 14


class PlayerUpdate(IntEnum):
    SEND_TIME = 1
    LEASE = 3
    IS_DISCOVERY_COMPLETE = 4
    DIRECT_MASK = 7
    IS_OPTIONAL = 18
    TRACK_ID = 24
    REPAIR = 44


class EdgeStatus(IntEnum):
    ECHOED_SEND_TIME = 1
    IS_ADMITTED = 2
    RETRY_AFTER = 3
    IS_UNAVAILABLE = 4
    DIRECT_MASK = 6
    LATEST_SEQUENCE = 7
    TRACK_ID = 21
    STREAM_ERROR = 25


class StripeRequest(IntEnum):
    SEQUENCE = 1
    MASK = 2


class RepairRequest(IntEnum):
    REQUESTS = 1
    TRACK_ID = 4


class RepairRefusal(IntEnum):
    RETRY_AFTER = 1
    SEQUENCES = 2
    TRACK_ID = 4


class FeedStatus(IntEnum):
    LATEST_SEQUENCE = 3
    TRACK_ID = 8
    OTHER_TRACKS = 9


class TrackStatus(IntEnum):
    TRACK_ID = 1
    LATEST_SEQUENCE = 2


class Assignment(IntEnum):
    GRANTS = 2


class FogGrant(IntEnum):
    NODE_ID = 1


class Ticket(IntEnum):
    STRIPE_INDEX = 2
    TRACK_ID = 4


class SubscriptionUpdate(IntEnum):
    SESSION_ID = 1
    TICKET = 2
    IS_REVOCABLE = 5
    IS_LEAVING = 6


class SubscriptionStatus(IntEnum):
    STATE = 1
    SESSION_ID = 4
