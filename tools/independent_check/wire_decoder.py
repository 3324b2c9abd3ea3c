"""Decodes captured packets into a Record, with the key log of the cluster under test."""

import math
import socket
from collections import defaultdict
from collections.abc import Iterable, Mapping
from operator import itemgetter
from pathlib import Path
from typing import Any

from admission_rules import SILENCE_TIMEOUT_S
from boundary_record import (
    Incident,
    Record,
    Refusal,
    Release,
    Renewals,
    Source,
    SubscriptionEnd,
    get_role,
    get_track,
    qualify_mask,
    qualify_sequence,
)
from channel_decryptor import HEADER_SIZES, ChannelDecryptor
from message_fields import (
    Assignment,
    ControlMessage,
    EdgeStatus,
    FeedStatus,
    FogGrant,
    PlayerUpdate,
    RepairRefusal,
    RepairRequest,
    StripeRequest,
    SubscriptionStatus,
    SubscriptionUpdate,
    Ticket,
    TrackStatus,
)

DENIAL, SUBSCRIPTION_UPDATE, SUBSCRIPTION_STATUS = 0x56, 0x57, 0x58
ACCEPTED_STATE, CHALLENGED_STATE, ENDING_STATE, REVOKED_STATE = 1, 2, 3, 4
SPARE_FLAG, REPAIR_FLAG, LONG_HEADER_FLAG = 0x04, 0x08, 0x10
RTCP_PACKET_TYPES = range(200, 208)
STUN_COOKIE = bytes.fromhex("2112a442")
CONTROL_PACKET_TYPES = range(0x50, 0x67)
# For this long after a pause, a browser may report stripes that were queued during the pause.
RECEIVE_QUEUE_DRAIN_S = 1.0


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte = data[offset]
        value |= (byte & 0x7F) << shift
        offset += 1
        shift += 7
        if byte < 0x80:
            return value, offset


class Message:
    """A Protocol Buffers message, by field number."""

    def __init__(self, data: bytes) -> None:
        self.integers: dict[int, int] = defaultdict(int)
        self.integer_lists: dict[int, list[int]] = defaultdict(list)
        self.strings: dict[int, list[bytes]] = defaultdict(list)
        offset = 0
        while offset < len(data):
            tag, offset = read_varint(data, offset)
            value, offset = read_varint(data, offset)
            if tag & 7 == 0:
                self.integers[tag >> 3] = value
                self.integer_lists[tag >> 3].append(value)
            else:
                self.strings[tag >> 3].append(data[offset : offset + value])
                offset += value

    def parse_integers(self, field_number: int) -> list[dict[int, int]]:
        """The integer fields of each nested message with `field_number`."""
        return [Message(data).integers for data in self.strings[field_number]]


def parse_control_message(data: bytes) -> tuple[int, Message]:
    ((kind, (body,)),) = Message(data).strings.items()
    return kind, Message(body)


def is_repair(flags: int) -> bool:
    """Both flags together mark a pushed stripe whose successor the fog node omits."""
    return flags & (REPAIR_FLAG | SPARE_FLAG) == REPAIR_FLAG


def encode_endpoint(endpoint: int | tuple[str, int]) -> bytes:
    if isinstance(endpoint, int):
        return endpoint.to_bytes(2)
    return socket.inet_aton(endpoint[0]) + endpoint[1].to_bytes(2)


class WireDecoder:
    def __init__(self, record: Record, key_log_path: Path, nodes: Mapping[Any, str]) -> None:
        """`nodes` maps each port, or IP address and port where hosts share it, to its node."""
        self.record = record
        self.nodes = {encode_endpoint(endpoint): node for endpoint, node in nodes.items()}
        self.sessions = {session.node: session for session in record.sessions}
        self.decryptor = ChannelDecryptor(key_log_path)
        self.unopened_count = 0
        self.is_revocable: dict[bytes, bool] = {}  # By subscription id, as last declared.
        self.update_times: dict[bytes, float] = {}  # By subscription id: its last update.
        # By player and source: when a revocable subscription was updated after SILENCE_TIMEOUT_S
        # or more. The entry is removed if the node shows that the subscription has not expired.
        self.late_update_times: dict[tuple[str, Source], float] = {}
        self.leased_send_times: dict[str, int] = {}  # The player's first update with a lease.
        # By (player, edge): how many direct stripes the last update requested as needed.
        self.needed_counts: dict[tuple[str, str], int] = defaultdict(int)
        self.sources: dict[bytes, Source] = {}  # By subscription id.
        # By player, fog node and session id, which secondary stripes share with the ticket's.
        self.tracks: dict[tuple[str, str, int], int] = {}
        self.renewals: dict[bytes, Renewals] = {}  # Of accepted subscriptions, by their id.
        # By player, track and the low 16 bits of the sequence number.
        self.skips: dict[tuple[str, int, int], list[Release]] = defaultdict(list)
        for session in record.sessions:
            for release in session.releases:
                if not release.is_played and release.sequence in record.chunks:
                    key = session.node, get_track(release.sequence), release.sequence & 0xFFFF
                    self.skips[key].append(release)
        # By player and skipped chunk.
        self.stripe_indices: dict[tuple[str, int], set[int]] = defaultdict(set)

    def find_port_end_times(self, port_start_times: dict[int, float]) -> dict[bytes, float]:
        """When each port's process was killed, if the node's next process has another port."""
        end_times: dict[bytes, float] = {}
        for fault in sorted(fault for fault in self.record.faults if fault.is_kill):
            ports = [port for port, node in self.nodes.items() if node == fault.node]
            old_ports = [
                port
                for port in ports
                if port_start_times.get(int.from_bytes(port), 0) < fault.start
            ]
            if old_ports != ports:
                end_times = dict.fromkeys(old_ports, fault.start) | end_times
        return end_times

    def decode_packets(
        self, packets: Iterable[tuple[float, bytes]], port_start_times: dict[int, float]
    ) -> None:
        """Before its start time, a port may have belonged to a process that is no node."""

        def find_node(time: float, ip: bytes, port: bytes) -> str:
            is_bound = time >= port_start_times.get(int.from_bytes(port), 0)
            node = self.nodes.get(port) or self.nodes.get(ip + port)
            return node if node and is_bound else "unknown"

        links: dict[tuple[str, str, bool], int] = defaultdict(int)
        port_end_times = self.find_port_end_times(port_start_times)
        browser_addresses: set[bytes] = set()
        for time, packet in sorted(packets, key=itemgetter(0)):
            is_udp = packet[9] == socket.IPPROTO_UDP
            if not is_udp and packet[9] != socket.IPPROTO_TCP:
                continue
            if packet[12:16] == packet[16:20] and packet[20:22] == packet[22:24]:
                continue  # A starting fog node measures its CPU with datagrams to the same socket.
            sender = find_node(time, packet[12:16], packet[20:22])
            size = packet[2] << 8 | packet[3]
            # A fog node relays only over UDP, and any process may get the same port for TCP.
            if size and sender in self.record.caps and (is_udp or get_role(sender) != "fog"):
                sends = self.record.sends[sender]
                sends.times.append(time)
                sends.sizes.append(size)
            if not is_udp:
                continue
            is_stripe = packet[28] >= 0x80
            receiver = find_node(time, packet[16:20], packet[22:24])
            if receiver == "unknown" and sender != "unknown":
                address = packet[16:20] + packet[22:24]
                if packet[32:36] == STUN_COOKIE:
                    browser_addresses.add(address)
                if address in browser_addresses:  # BrowserPlayer records the plaintext.
                    continue
            if sender == "unknown" and packet[12:16] + packet[20:22] in browser_addresses:
                is_stripe &= packet[29] not in RTCP_PACKET_TYPES
            links[sender, receiver, is_stripe] += 1
            is_to_killed_process = time >= port_end_times.get(packet[22:24], math.inf)
            if is_to_killed_process and packet[28] == SUBSCRIPTION_UPDATE:
                self.renewals.pop(packet[29:37], None)  # The subscription ended with the process.
            if not is_stripe:
                self.decode_control(time, sender, receiver, packet[28:])
            else:
                self.decode_stripe(time, sender, receiver, packet[28:])
        for (sender, receiver, is_stripe), count in links.items():
            self.record.packet_counts[get_role(sender), get_role(receiver), is_stripe] += count

    def decode_stripe(self, time: float, sender: str, receiver: str, header: bytes) -> None:
        flags, session_id, index = header[:3]
        source = Source(sender, session_id, index)
        track = self.tracks.get((receiver, sender, session_id), session_id)
        if not is_repair(flags):
            if receiver in self.sessions:
                self.record.push_times[receiver][source].append(time)
                late_update_time = self.late_update_times.get((receiver, source), math.inf)
                if time > late_update_time + RECEIVE_QUEUE_DRAIN_S:
                    del self.late_update_times[receiver, source]
            elif receiver.startswith("fog"):
                self.record.feed_times.setdefault((receiver, track, index), []).append(time)
        low_sequence = int.from_bytes(header[9:11] if flags & LONG_HEADER_FLAG else header[3:5])
        for skip in self.skips.get((receiver, track, low_sequence), ()):
            if self.record.chunks[skip.sequence].t0 <= time <= skip.time:
                indices = self.stripe_indices[receiver, skip.sequence]
                indices.add(index)
                self.sessions[receiver].delivered_counts[skip.sequence] = len(indices)

    def decode_control(self, time: float, sender: str, receiver: str, datagram: bytes) -> None:
        """Raises ValueError for an unknown packet type, which could hide a message."""
        if datagram[0] not in CONTROL_PACKET_TYPES and "unknown" not in (sender, receiver):
            raise ValueError(f"unknown packet type {datagram[0]:#x} from {sender} to {receiver}")
        if datagram[0] in (SUBSCRIPTION_UPDATE, SUBSCRIPTION_STATUS):
            self.decode_subscription(time, sender, receiver, datagram)
            return
        is_from_home = get_role(sender) in ("player", "fog")
        client, server = (sender, receiver) if is_from_home else (receiver, sender)
        if get_role(client) not in ("player", "fog"):
            return
        if datagram[0] == DENIAL:
            self.record.evictions.append(Incident(time, sender, receiver))
        if datagram[0] not in HEADER_SIZES:
            return
        if self.decryptor.is_channel_unopened(datagram):
            self.unopened_count += 1
        elif plaintext := self.decryptor.decrypt_message(client, server, datagram):
            self.add_message(time, client, server, *parse_control_message(plaintext))

    def decode_subscription(self, time: float, sender: str, receiver: str, datagram: bytes) -> None:
        identifier = datagram[1:9]
        body = parse_control_message(datagram[13:-8])[1]
        fields = body.integers
        if datagram[0] == SUBSCRIPTION_UPDATE:
            session_id = fields[SubscriptionUpdate.SESSION_ID]
            is_leaving = fields[SubscriptionUpdate.IS_LEAVING]
            for ticket in body.parse_integers(SubscriptionUpdate.TICKET):
                source = Source(receiver, session_id, ticket[Ticket.STRIPE_INDEX])
                if self.sources.get(identifier) != source:  # A new session replaces the old one.
                    self.renewals.pop(identifier, None)
                self.sources[identifier] = source
                self.tracks[sender, receiver, session_id] = ticket[Ticket.TRACK_ID]
            if identifier not in self.is_revocable:
                self.record.subscriptions.append(Incident(time, sender, receiver))
            elif self.may_have_expired(time, identifier):
                self.late_update_times[sender, self.renewals[identifier].source] = time
            self.update_times[identifier] = time
            self.is_revocable[identifier] = bool(
                fields[SubscriptionUpdate.IS_REVOCABLE] or is_leaving
            )
            if is_leaving and sender in self.sessions:
                self.sessions[sender].unsubscriptions.append((time, receiver, session_id))
            self.add_renewal(time, identifier)
            return
        state, session_id = fields[SubscriptionStatus.STATE], fields[SubscriptionStatus.SESSION_ID]
        if state not in (ACCEPTED_STATE, CHALLENGED_STATE):
            self.renewals.pop(identifier, None)
        elif state == ACCEPTED_STATE and receiver in self.sessions:
            source = self.sources[identifier]
            renewals = Renewals(receiver, source, [], self.tracks[receiver, *source[:2]])
            self.renewals.setdefault(identifier, renewals)
            self.late_update_times.pop((receiver, source), None)
        if state in (ENDING_STATE, REVOKED_STATE) and not self.is_revocable[identifier]:
            self.record.subscription_ends.append(
                SubscriptionEnd(time, sender, receiver, session_id)
            )

    def may_have_expired(self, time: float, identifier: bytes) -> bool:
        """After SILENCE_TIMEOUT_S without an update, a node holds only a needed subscription."""
        return (
            identifier in self.renewals
            and self.is_revocable[identifier]
            and time - self.update_times[identifier] >= SILENCE_TIMEOUT_S
        )

    def add_renewal(self, time: float, identifier: bytes) -> None:
        if (renewals := self.renewals.get(identifier)) is None:
            return
        is_expired = (renewals.player, renewals.source) in self.late_update_times
        if self.is_revocable[identifier] or is_expired:
            self.renewals[identifier] = renewals._replace(times=[])
            return
        if not renewals.times:
            self.record.renewals.append(renewals)
        renewals.times.append(time)

    def add_latest_sequence(
        self, time: float, fields: dict[int, int], kind: type[EdgeStatus | FeedStatus | TrackStatus]
    ) -> None:
        track, sequence = fields[kind.TRACK_ID], fields[kind.LATEST_SEQUENCE]
        if sequence:
            self.record.receive_times.setdefault(qualify_sequence(track, sequence), time)

    def add_message(self, time: float, client: str, server: str, kind: int, body: Message) -> None:
        fields = body.integers
        if kind == ControlMessage.EDGE_STATUS:
            self.add_latest_sequence(time, fields, EdgeStatus)
        elif kind == ControlMessage.FEED_STATUS:
            self.add_latest_sequence(time, fields, FeedStatus)
            for status in body.parse_integers(FeedStatus.OTHER_TRACKS):
                self.add_latest_sequence(time, status, TrackStatus)
        elif kind == ControlMessage.ASSIGNMENT:
            for grant in body.parse_integers(Assignment.GRANTS):
                node = f"fog-{grant[FogGrant.NODE_ID] - 1}"
                self.record.grants.append(Incident(time, server, node))
        if (session := self.sessions.get(client)) is None:
            return
        if kind == ControlMessage.PLAYER_UPDATE:
            self.add_player_update(time, client, server, body)
        elif kind == ControlMessage.REPAIR_REQUEST:
            self.add_repair_request(time, client, server, body)
        elif kind == ControlMessage.REPAIR_REFUSAL:
            end = time + fields[RepairRefusal.RETRY_AFTER] / 1e6
            track = fields[RepairRefusal.TRACK_ID]
            session.refusals += [
                Refusal(time, end, qualify_sequence(track, sequence), server)
                for sequence in body.integer_lists[RepairRefusal.SEQUENCES]
            ]
        elif kind == ControlMessage.EDGE_STATUS:
            self.add_edge_status(time, client, server, fields)

    def add_player_update(self, time: float, player: str, edge: str, body: Message) -> None:
        session, fields = self.sessions[player], body.integers
        for data in body.strings[PlayerUpdate.REPAIR]:
            self.add_repair_request(time, player, edge, Message(data))
        track, mask = fields[PlayerUpdate.TRACK_ID], fields[PlayerUpdate.DIRECT_MASK]
        session.direct_requests.append((time, edge, qualify_mask(track, mask)))
        is_optional = fields[PlayerUpdate.IS_OPTIONAL]
        self.needed_counts[player, edge] = 0 if is_optional else mask.bit_count()
        has_lease = fields[PlayerUpdate.IS_DISCOVERY_COMPLETE] or body.strings[PlayerUpdate.LEASE]
        if time > session.admission_time and has_lease:
            self.leased_send_times.setdefault(player, fields[PlayerUpdate.SEND_TIME])

    def add_repair_request(self, time: float, player: str, edge: str, body: Message) -> None:
        track = body.integers[RepairRequest.TRACK_ID]
        for request in body.parse_integers(RepairRequest.REQUESTS):
            if mask := request[StripeRequest.MASK]:
                sequence = qualify_sequence(track, request[StripeRequest.SEQUENCE])
                requests = self.sessions[player].repair_requests.setdefault(sequence, [])
                requests.append((time, edge, qualify_mask(track, mask)))

    def add_edge_status(self, time: float, player: str, edge: str, fields: dict[int, int]) -> None:
        session = self.sessions[player]
        track, mask = fields[EdgeStatus.TRACK_ID], fields[EdgeStatus.DIRECT_MASK]
        is_unavailable, retry_after = (
            fields[EdgeStatus.IS_UNAVAILABLE],
            fields[EdgeStatus.RETRY_AFTER],
        )
        session.answer_time = min(session.answer_time, time)
        if not fields[EdgeStatus.IS_ADMITTED]:
            session.waits.append((time, edge))
            # An edge that does not carry the track yet has not examined the lease.
            has_error = fields[EdgeStatus.STREAM_ERROR]
            lacks_track = self.record.track_rates and is_unavailable and not has_error
            leased_send_time = self.leased_send_times.get(player, 1 << 64)
            if fields[EdgeStatus.ECHOED_SEND_TIME] >= leased_send_time and not lacks_track:
                self.record.evictions.append(Incident(time, edge, player))
            return
        session.admission_time = min(session.admission_time, time)
        session.direct_grants.append((time, edge, qualify_mask(track, mask)))
        end = time + retry_after / 1e6
        if retry_after and mask.bit_count() < self.needed_counts[player, edge]:
            session.refusals.append(Refusal(time, end, None, edge))
        if is_unavailable:
            latest_sequence = qualify_sequence(track, fields[EdgeStatus.LATEST_SEQUENCE])
            session.deferrals.append(Refusal(time, end, latest_sequence, edge))
