"""The command line of the cases that use harness.py."""
import argparse
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from harness import Builder, Environment


def run_case(cases, description, project):
    """`project` is the directory whose pom.xml lists the services' libraries."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--product", type=Path, help="a built checkout")
    parser.add_argument("--previous-product", type=Path, help="a built checkout of 16e159c7, for the upgrade cases")
    parser.add_argument("--base-port", type=int, default=18700, help="the first port")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--build-directory", type=Path, help="keep the jars and the JRE layer here between runs")
    parser.add_argument("--keep", action="store_true", help="keep the run's directory")
    parser.add_argument("case", nargs="?", choices=sorted(cases))
    options = parser.parse_args()
    if options.list:
        for name, case in cases.items():
            print(f"{name}: {case.__doc__}")
        return 0
    if not options.product or not options.case:
        parser.error("--product and a case are required")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix=f"rollout-{options.case}-"))
    environment = None
    try:
        builder = Builder((options.build_directory or directory / "build").resolve(), project)
        environment = Environment(options.product.resolve(), builder, directory / "run", options.base_port)
        environment.previous_product = options.previous_product and options.previous_product.resolve()
        has_bug = cases[options.case](environment, options.control)
        print("the bug shows" if has_bug else "the product is right")
        return int(bool(has_bug))
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        if environment:
            environment.close()
        if options.keep:
            print(f"kept {directory}")
        else:
            shutil.rmtree(directory, ignore_errors=True)
