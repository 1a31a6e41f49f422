package io.raceproof.faulttest.load;

import com.example.checkout.CheckoutService;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of the test's checkouts.
 *
 * @param depth the number of services in a checkout, or 0 for no checkouts
 * @param dense whether all services have a shared session, cache or log, instead of three
 */
public record CheckoutWorkload(int depth, boolean dense) {
  Stream<ServiceDefinition> streamServices() {
    return IntStream.range(0, depth)
        .mapToObj(
            index ->
                new ServiceDefinition(
                    ServiceDefinition.CHECKOUT_PREFIX + index,
                    CheckoutService.class,
                    CheckoutService.FIRST_PORT + index,
                    List.of(Integer.toString(depth), Boolean.toString(dense))));
  }
}
