/** Terminates the services' outgoing connections. */
package io.raceproof.sandbox.router;
