/** Tokens and TLS credentials. */
package io.raceproof.server.security;
