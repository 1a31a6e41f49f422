/** Replication of the controller's state with Apache Ratis. */
package io.raceproof.controller.raft;
