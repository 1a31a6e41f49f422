package io.raceproof.stores.mongodb.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CollectionSchemaTest {
  private static final List<Document> PRESENT = List.of(Document.of("name", "users"));

  @Test
  void collectionThatIsDroppedDuringTheReadHasNoIndexes() {
    assertThat(readWithRefusedIndexes(PRESENT, List.of()).listUniqueKeys()).isEmpty();
  }

  @Test
  void refusalForAnExistingCollectionIsAnError() {
    assertThatIllegalStateException().isThrownBy(() -> readWithRefusedIndexes(PRESENT, PRESENT));
  }

  @Test
  void viewHasOnlyItsSource() {
    List<Document> listing =
        List.of(
            Document.of(
                "options",
                Document.of("viewOn", "accounts").withField("pipeline", new ValueList(List.of()))));

    CollectionSchema view = readWithRefusedIndexes(listing, listing);

    assertThat(view.options()).isEqualTo(Document.of("viewOn", "accounts"));
    assertThat(CollectionSchema.findViewSource(view.toBytes())).isEqualTo("accounts");
  }

  private static CollectionSchema readWithRefusedIndexes(
      List<Document> firstListing, List<Document> secondListing) {
    Queue<List<Document>> listings = new ArrayDeque<>(List.of(firstListing, secondListing));
    return CollectionSchema.readSchema(
        "users",
        command -> {
          if (command.hasField("listIndexes")) {
            throw new IllegalStateException("listIndexes failed");
          }
          return Document.of("cursor", Document.of("firstBatch", new ValueList(listings.remove())));
        });
  }
}
