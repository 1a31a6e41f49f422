/** Services that the benchmarks measure. */
package com.example.bench;
