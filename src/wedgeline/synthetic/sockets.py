"""The ZeroMQ sockets of the synthetic detectors. Importing this module needs the gateway extra."""

from wedgeline.errors import ConfigurationError

try:
    import zmq
except ImportError:
    raise ConfigurationError("pyzmq is not installed: run pip install 'wedgeline[gateway]'") from None

__all__ = ["bind_socket", "zmq"]


def bind_socket(socket: "zmq.Socket[bytes]", endpoint: str) -> None:
    try:
        socket.bind(endpoint)
    except zmq.ZMQError as error:
        raise ConfigurationError(f"cannot bind {endpoint!r}: {zmq.strerror(error.errno or 0)}") from None
