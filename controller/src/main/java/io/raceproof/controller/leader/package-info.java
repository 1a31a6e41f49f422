/** The services that the Raft leader provides. */
package io.raceproof.controller.leader;
