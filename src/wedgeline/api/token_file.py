"""The bearer token of the HTTP API, which is kept in a file so that no command line shows it."""

import re
from pathlib import Path

from wedgeline.config import read_text_file
from wedgeline.errors import ConfigurationError

MIN_TOKEN_LENGTH, MAX_TOKEN_LENGTH = 16, 1024


def read_token(path: Path) -> str:
    token = read_text_file(path, "token").strip()
    if not re.fullmatch(rf"[A-Za-z0-9._~+/=-]{{{MIN_TOKEN_LENGTH},{MAX_TOKEN_LENGTH}}}", token):
        raise ConfigurationError(
            f"token file {path} must hold one line of {MIN_TOKEN_LENGTH} to {MAX_TOKEN_LENGTH} ASCII letters, digits "
            "and . _ ~ + / = -; if it is absent, `wedgeline api` creates it"
        )
    return token
