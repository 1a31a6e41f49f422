/** Hooks for HttpURLConnection. */
package io.raceproof.agent.hook.urlconnection;
