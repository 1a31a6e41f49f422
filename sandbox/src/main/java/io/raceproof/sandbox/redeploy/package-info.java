/** Brings redeployed files into a running sandbox, whose overlay mounts keep the replaced ones. */
package io.raceproof.sandbox.redeploy;
