/** Container images as the builds of services. */
package io.raceproof.protocol.image;
