package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.cluster.VirtualNetwork;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.ServiceInstance;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A third of a deployment: one controller, one worker, and every third collector and emitter.
 *
 * @param instanceIds those of {@code service} and of the zone's synthetic emitters
 */
record Zone(
    String name, List<NodeProcess> nodes, ServiceInstance service, List<String> instanceIds) {
  static final int COUNT = TestCluster.CONTROLLER_COUNT;

  /** Returns the zone of the controllers' leader. */
  static Zone findLeaderZone(Deployment deployment) throws IOException {
    String leaderId = deployment.clients().observer().getLeaderId();
    for (int zone = 0; zone < COUNT; zone++) {
      List<NodeProcess> nodes = deployment.cluster().listZoneNodes(zone);
      if (nodes.stream().anyMatch(node -> node.getId().equals(leaderId))) {
        ServiceInstance service = deployment.races().getInstances().get(zone);
        List<String> syntheticIds = deployment.clients().load().getInstanceIds();
        Stream<String> zoneIds =
            IntStream.iterate(zone, index -> index < syntheticIds.size(), index -> index + COUNT)
                .mapToObj(syntheticIds::get);
        return new Zone(
            "zone-" + zone,
            nodes,
            service,
            Stream.concat(Stream.of(service.getId()), zoneIds).toList());
      }
    }
    throw new IOException("no zone has the leader '" + leaderId + "'");
  }

  /** Lets the zone's nodes and the emitters of {@code insideInstanceIds} reach only each other. */
  void cutOff(Deployment deployment, List<String> insideInstanceIds) throws IOException {
    VirtualNetwork network = deployment.cluster().getNetwork();
    Clients clients = deployment.clients();
    for (NodeProcess outside : selectOutside(deployment.cluster().listNodes())) {
      for (String host : listHosts()) {
        network.dropPackets(host, outside.getAddress());
        network.dropPackets(outside.getAddress(), host);
      }
    }
    clients
        .faults()
        .isolateGroup(
            Stream.concat(listHosts().stream(), insideInstanceIds.stream())
                .collect(Collectors.toSet()));
    for (NodeProcess outside : selectOutside(deployment.cluster().getCollectors())) {
      for (String instanceId : insideInstanceIds) {
        network.dropClientPackets(clients.proxy().getProbePort(instanceId), outside.getAddress());
      }
    }
  }

  void reconnect(Deployment deployment) throws IOException {
    deployment.cluster().getNetwork().healPartitions();
    deployment.clients().faults().isolateGroup(Set.of());
  }

  List<String> listHosts() {
    return nodes.stream().map(NodeProcess::getAddress).toList();
  }

  List<NodeProcess> selectOutside(List<NodeProcess> candidates) {
    return candidates.stream().filter(node -> !nodes.contains(node)).toList();
  }
}
