package com.woodvale.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZipfSamplerTest {
  @Test
  void matchesExactProbabilities() {
    int rankCount = 50;
    int sampleCount = 1_000_000;
    ZipfSampler sampler = new ZipfSampler(rankCount, 0.99);
    SplittableRandom random = new SplittableRandom(1);
    long[] counts = new long[rankCount + 1];
    for (int index = 0; index < sampleCount; index++) {
      counts[(int) sampler.sampleRank(random)]++;
    }
    double totalWeight =
        IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -0.99)).sum();
    for (int rank = 1; rank <= rankCount; rank++) {
      double expected = sampleCount * Math.pow(rank, -0.99) / totalWeight;
      assertThat((double) counts[rank])
          .as("rank %d", rank)
          .isCloseTo(expected, within(4 * Math.sqrt(expected)));
    }
  }
}
