package io.raceproof.faulttest.load;

import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Expands the API's list, which groups inconclusive signatures by question, to one finding per
 * signature. Not thread-safe.
 */
final class FindingSampler {
  /** What the API returned for the previous sample, without the findings carried into it. */
  private List<Finding> previousFindings = List.of();

  interface VariantReader {
    List<Finding> readVariants(String findingId) throws IOException;
  }

  /**
   * A signature that leaves its group between the list request and the group's request is an
   * element of neither response. It keeps its previous value for one sample, provided that a group
   * in {@code listedFindings} still names its resources.
   */
  List<Finding> expandGroups(List<Finding> listedFindings, VariantReader reader)
      throws IOException {
    List<Finding> findings = new ArrayList<>();
    Set<String> unresolvedResources = new HashSet<>();
    for (Finding finding : listedFindings) {
      if (finding.state() != FindingState.INCONCLUSIVE) {
        findings.add(finding);
        continue;
      }
      List<Finding> variants = reader.readVariants(finding.id());
      findings.addAll(variants.isEmpty() ? List.of(finding) : variants);
      Set<String> resources = new HashSet<>(finding.resources());
      variants.forEach(variant -> variant.resources().forEach(resources::remove));
      unresolvedResources.addAll(resources);
    }
    Set<String> ids = findings.stream().map(Finding::id).collect(Collectors.toSet());
    List<Finding> sample = new ArrayList<>(findings);
    for (Finding previous : previousFindings) {
      if (!ids.contains(previous.id())
          && (previous.state() == FindingState.INCONCLUSIVE
              || previous.state() == FindingState.PENDING)
          && !previous.resources().isEmpty()
          && unresolvedResources.containsAll(previous.resources())) {
        sample.add(previous);
      }
    }
    previousFindings = findings;
    return sample;
  }
}
