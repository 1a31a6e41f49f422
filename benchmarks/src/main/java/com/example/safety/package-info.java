/** Ordinary code that must behave the same with and without the agent. */
package com.example.safety;
