"""One address before some peers, as a load balancer is, on a line that may be slow or go dead."""

import contextlib
import itertools
import socket
import threading

PIECE = 4096


class Proxy:
    """Connections go to the `apis` in turn. `on_piece(is_reply, its_offsets)` may sleep, and so hold one up."""

    def __init__(self, apis, on_piece=lambda *_: None):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * PIECE)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.on_piece, self.sockets = on_piece, []
        threading.Thread(target=self.accept, args=[apis], daemon=True).start()

    def __enter__(self):
        return self.address

    def __exit__(self, *_):
        for each in [self.listener, *self.sockets]:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()

    def accept(self, apis):
        with contextlib.suppress(OSError):
            for api in itertools.cycle(apis):
                client, peer = self.listener.accept()[0], socket.create_connection(tuple(api.rsplit(":", 1)))
                self.sockets += client, peer
                for ends in (client, peer, False), (peer, client, True):
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, is_reply):
        count = 0
        with contextlib.suppress(OSError):
            while piece := source.recv(PIECE):
                self.on_piece(is_reply, range(count, count := count + len(piece)))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)
