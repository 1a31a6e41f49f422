#!/usr/bin/env python3
"""Runs one case on a Spring Boot shop. Exits 1 if the bug shows, 0 if the product is right, and 2 if the harness failed."""
import argparse
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True

from cases import CASES
from harness import create_environment


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="\n".join(f"{name}: {case.__doc__}" for name, case in CASES.items()))
    parser.add_argument("case", choices=list(CASES), metavar="CASE")
    parser.add_argument("--product", type=Path, default=Path.cwd(), help="a built checkout")
    parser.add_argument("--base-port", type=int, default=8400, help="the first of 12 ports")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--libraries", type=Path, help="a directory that caches the jars of pom.xml")
    parser.add_argument("--keep", action="store_true", help="keep the temporary directory with its logs")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="frameworks-"))
    libraries = (arguments.libraries or directory / "libraries").resolve()
    environment = create_environment(arguments.product.resolve(), directory / arguments.case, arguments.base_port, libraries)
    try:
        shows_bug, detail = CASES[arguments.case](environment, arguments.control)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        environment.close()
        if arguments.keep:
            print(f"kept {directory}")
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(f"{'BUG' if shows_bug else 'OK'} {arguments.case}{' --control' if arguments.control else ''}: {detail}")
    return 1 if shows_bug else 0


if __name__ == "__main__":
    sys.exit(main())
