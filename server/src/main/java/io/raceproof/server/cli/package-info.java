/** The command line. */
package io.raceproof.server.cli;
