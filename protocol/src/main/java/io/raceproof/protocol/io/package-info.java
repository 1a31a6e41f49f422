/** Directory, port and process utilities. */
package io.raceproof.protocol.io;
