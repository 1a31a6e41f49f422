/** Hooks for OkHttp. */
package io.raceproof.agent.hook.okhttp;
