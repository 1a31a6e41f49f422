/** Background threads and periodic tasks. */
package io.raceproof.protocol.concurrent;
