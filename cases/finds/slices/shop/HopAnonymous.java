package shop;

import org.json.JSONObject;

/**
 * Correct and sequential. The hop drops the context, and its request has another id for the order.
 */
final class HopAnonymous extends HopCopy {
  @Override
  String getHopName() {
    return "translator";
  }

  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return action.equals("authorize")
        ? super.handleRequest(
            action, "e" + (Integer.parseInt(id) - 50_000), createObject("amount", 70))
        : super.handleRequest(action, id, body);
  }
}
