package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.RaceDriver;
import java.util.Random;

/** The running parts of one test on this machine. */
public record Deployment(TestCluster cluster, Clients clients, RaceDriver races, Random random) {}
