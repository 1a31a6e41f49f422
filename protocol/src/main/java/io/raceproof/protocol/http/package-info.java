/** The recorded form of HTTP messages. */
package io.raceproof.protocol.http;
