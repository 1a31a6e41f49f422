/** Recording of HTTP exchanges, shared by all HTTP hooks. */
package io.raceproof.agent.http;
