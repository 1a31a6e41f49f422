/** The cluster under test and its faults. */
package io.raceproof.faulttest.cluster;
