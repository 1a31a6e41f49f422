/** The content of finding and status reports. */
package io.raceproof.server.report;
