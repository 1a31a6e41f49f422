# The search never reversed two replacing calls

- **Found by:** a model, from a failure of `SlicedCheckoutIT.sliceClearsNoHarmInTheCodeThatItOmits` under load, in two runs of two.
- **How it showed:** Two requests store a price and then `PUT` it to a search index. The race was `refuted` after three schedules, although the index can keep the older price.
- **Cause:** The oracle doubts a run whose last `PUT` differs from the serial order's, but the search took all calls to be independent. So that run existed only if production had happened to make the writes and the calls in opposite orders. The test passed or failed by that chance.
- **Fix:** Two stubbed `PUT` or `PATCH` calls to one address conflict.
- **Test:** `FootprintTest`, and the test above.
- **Cost:** More schedules for such requests. One that was refuted by chance is now `inconclusive`, as the manual says.
- **Open:** A `POST` of an overwritten value is still reversed only by production's order.
