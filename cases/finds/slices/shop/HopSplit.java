package shop;

/** As HopCopy, but the hop sends validate to one service and authorize to another. */
final class HopSplit extends HopCopy {
  @Override
  String getHopName() {
    return "splitter";
  }
}
