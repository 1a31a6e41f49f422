/** The web pages. */
package io.raceproof.server.ui;
