package com.woodvale.cli;

import com.woodvale.scenario.Variant;
import com.woodvale.scenario.Variants;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(name = "list", description = "List every bug and twin with its row.")
final class ListCommand implements Runnable {
  @Override
  public void run() {
    for (Variant variant : Stream.concat(Variants.ALL.stream(), Variants.SQL.stream()).toList()) {
      System.out.printf(
          "%2d  %-30s %s%n",
          variant.scenario().row(),
          variant.name(),
          variant.isBug() ? "bug, fixed by " + variant.fixName() : "twin");
    }
  }
}
