"""Ports for the fault and client tests, which the operating system chooses."""

import socket

RESERVED_SOCKETS: list[socket.socket] = []


def reserve_port() -> int:
    """Returns a port that only a listener with SO_REUSEADDR can take, until this process ends."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("", 0))
    RESERVED_SOCKETS.append(reservation)
    return int(reservation.getsockname()[1])
