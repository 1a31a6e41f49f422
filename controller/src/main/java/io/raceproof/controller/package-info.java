/** The controller role. */
package io.raceproof.controller;
