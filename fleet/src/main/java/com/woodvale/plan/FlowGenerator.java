package com.woodvale.plan;

import static java.util.Objects.requireNonNullElse;

import com.woodvale.platform.Discovery;
import com.woodvale.platform.Traits;
import com.woodvale.scenario.Variant;
import com.woodvale.sql.SqlLibrary;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Derives the flows from the seed. A flow's namespace and traits do not depend on which other flows
 * are selected, so a miss can be reproduced with that flow alone.
 */
public final class FlowGenerator {
  private static final List<Integer> RARITIES = List.of(1, 2, 4, 10);
  private static final List<SqlLibrary> SQL_LIBRARIES = List.of(SqlLibrary.values());

  private FlowGenerator() {}

  /** Omits variants whose placement the topology cannot provide. */
  public static List<Flow> generateFlows(Topology topology) {
    FleetSpec spec = topology.spec();
    List<String> namespaces = Names.shuffleNamespaces(spec.seed());
    List<Variant> variants = FleetSpec.Selection.listVariants(spec.selection().sql());
    List<Flow> flows = new ArrayList<>();
    for (int variantIndex = 0; variantIndex < variants.size(); variantIndex++) {
      Variant variant = variants.get(variantIndex);
      int[] backCandidates =
          IntStream.range(0, spec.size().serviceCount())
              .filter(index -> satisfiesPlacement(topology, index, variant.placement()))
              .toArray();
      int flowCount = backCandidates.length == 0 ? 0 : spec.selection().countFlows(variant);
      for (int copyIndex = 0; copyIndex < flowCount; copyIndex++) {
        flows.add(
            generateFlow(
                topology,
                variant,
                namespaces.get(copyIndex * variants.size() + variantIndex),
                backCandidates));
      }
    }
    return flows;
  }

  private static Flow generateFlow(
      Topology topology, Variant variant, String namespace, int[] backCandidates) {
    FleetSpec spec = topology.spec();
    SplittableRandom random =
        new SplittableRandom(spec.seed() * 0x1_0000_0001L + namespace.hashCode());
    int backIndex = backCandidates[random.nextInt(backCandidates.length)];
    int frontIndex;
    do {
      frontIndex = random.nextInt(spec.size().serviceCount());
    } while (spec.size().processCount() > 1
        && topology.getProcessIndex(frontIndex) == topology.getProcessIndex(backIndex));
    Discovery discovery =
        new StaticDiscovery(
            topology, frontIndex, backIndex, random.nextInt(spec.size().serviceCount()));
    FleetSpec.Sql sql = spec.selection().sql();
    Flow.SqlAccess access =
        sql == null
            ? null
            : new Flow.SqlAccess(
                sql.engine(),
                topology.getDatabaseAddress(),
                requireNonNullElse(
                    sql.library(), SQL_LIBRARIES.get(random.nextInt(SQL_LIBRARIES.size()))));
    if (spec.selection().plain() || variant.scenario().row() == 0) {
      return new Flow(variant, namespace, Traits.PLAIN, 1, discovery, access);
    }
    return new Flow(
        variant,
        namespace,
        Traits.generate(random),
        RARITIES.get(random.nextInt(RARITIES.size())),
        discovery,
        access);
  }

  private static boolean satisfiesPlacement(
      Topology topology, int serviceIndex, Variant.Placement placement) {
    int instanceCount = topology.getInstances(topology.getProcessIndex(serviceIndex)).size();
    return switch (placement) {
      case ANY -> true;
      case SINGLE_INSTANCE -> instanceCount == 1;
      case MULTIPLE_INSTANCES -> instanceCount > 1;
    };
  }
}
