"""The commands that start stores, and PostgreSQL's client programs."""
import shutil
from pathlib import Path

START_STORE = Path(__file__).resolve().parents[2] / "bin/lib/start-store"


def find_postgres_program(name):
    """Prefers the program beside the server to Debian's wrapper on PATH, which starts Perl first."""
    initdb = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    return Path(initdb).resolve().with_name(name)
