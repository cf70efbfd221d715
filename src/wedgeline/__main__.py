"""The `wedgeline` command. It imports nothing slow until it can handle Ctrl-C."""

import sys


def main() -> None:
    try:
        from wedgeline.cli import main as command_line
    except KeyboardInterrupt:
        sys.exit(130)
    command_line.main()


if __name__ == "__main__":
    main()
