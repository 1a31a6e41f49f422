/** The interfaces that stores and brokers implement for replay. */
package io.raceproof.stores.api;
