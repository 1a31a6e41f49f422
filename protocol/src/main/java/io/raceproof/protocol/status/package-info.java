/** The cluster's status. */
package io.raceproof.protocol.status;
