package shop;

/** Declares, for bin/lint-programs, the class that fix_cases.py generates. */
final class Handler {
  static native Server.Reply handleRequest(Server.Request request) throws Exception;
}
