/** HTTP clients for calls between nodes. */
package io.raceproof.server.rpc;
