"""A delay line for packets, since not every kernel has netem."""

import fcntl
import os
import queue
import struct
import threading
import time

DEVICE = "delay"
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


class DelayLine:
    """A device that hands back whatever is routed to it, in order, `seconds` later."""

    def __init__(self):
        self.seconds = 0.0
        self._tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._tun, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN_WITHOUT_HEADER))
        self._packets = queue.SimpleQueue()
        for work in (self._take, self._give):
            threading.Thread(target=work, daemon=True).start()

    def _take(self) -> None:
        while packet := os.read(self._tun, 65536):
            self._packets.put((time.monotonic() + self.seconds, packet))

    def _give(self) -> None:
        while True:
            due, packet = self._packets.get()
            if (wait := due - time.monotonic()) > 0:
                time.sleep(wait)
            os.write(self._tun, packet)
