/** Messages between roles. */
package io.raceproof.protocol.cluster;
