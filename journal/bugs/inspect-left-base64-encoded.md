# `inspect` left some of a bundle's content encoded

- **Found by:** one failure of `PrivacyIT` in a full run of the suite (check-20), of which only the message's first line remained. It failed in 3 of 18 further runs.
- **How it showed:** That line fitted two assertions. Rendering all 66 generated documents showed that 15 kept values in Base64, which the test's own decoder reads. The test fails if the proof happens to use one of the four among its twelve wallet requests. Two of those three failures named the values of one such document.
- **Cause:** `inspect` promises all of a bundle's content, for a review before sharing. It decoded Base64 only around JSON, XML, gzip and Java's serialization. Redaction and minimization also read it around forms, multipart bodies and plain text.
- **Fix:** It shows the content of each run of Base64 that starts with readable text, beside that run. All 66 documents are then decoded.
- **Test:** `BundleContentTest`, of which four cases failed before.
- **Regression:** The first fix replaced the search for `eyJ`, and so missed JSON after a slash or a hyphen. A model tester found that (check-22), and both searches now run.
