package shop.set5;

import java.time.Instant;
import java.util.UUID;
import shop.Catalog;
import shop.Document;
import shop.Service;

/** Correct flows of reservations, clinics and courses. */
final class BookingFlows {
  private BookingFlows() {}

  static void registerFlows(Catalog catalog) {
    addUniqueAppointment(catalog);
    addHotelRoomRetry(catalog);
    addNightlyAllotment(catalog);
    addForcedVersionIncrement(catalog);
    addLockedWaitlist(catalog);
    addPetVisits(catalog);
    addLibraryCopies(catalog);
    addRemoteSeatReservation(catalog);
    addFailedBookingRecord(catalog);
    addGuardedWithdrawal(catalog);
    addReenrollment(catalog);
    addLessonProgress(catalog);
    addExamSubmission(catalog);
    addTicketScan(catalog);
    addRestaurantCovers(catalog);
    addClinicQueueNumber(catalog);
    addBoardingPass(catalog);
    addReservationPaging(catalog);
    addRoomHousekeeping(catalog);
    addRentalExtension(catalog);
  }

  private static void addUniqueAppointment(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "uniqueappointment",
                "A unique appointment rolls back the second whole-row save of a slot"),
            Option.UUID_KEYS,
            Option.SERVER_ERRORS)
        .addRoot("slots", "status text default 'FREE', patient text")
        .addChildren("appointments", "room text, unique (parent_id)")
        .onTransaction(
            "book",
            s -> {
              Document slot = s.findRoot();
              s.require(slot.hasStatus("FREE"), "slot_taken");
              slot.set("status", "BOOKED").set("patient", s.user);
              return s.persistChild("appointments", "room", "B2");
            })
        .verifyRoot(
            "book | book",
            "patient = (select created_by from @appointments where parent_id = :id)");
  }

  private static void addHotelRoomRetry(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "hotelroomretry", "A unique violation repeats the search for a free room"),
            Option.RETRY,
            Option.DATABASE_CLOCK)
        .addRoot("hotels", "city text default 'Porto'")
        .addChildren("rooms", "number bigint")
        .seedRows("rooms", "number", "101", "102")
        .addChildren("stays", "room_id bigint unique")
        .onTransaction(
            "book",
            s -> {
              s.findRoot();
              long roomId =
                  s.queryLong(
                      "select min(id) from @rooms where parent_id = :id"
                          + " and id not in (select room_id from @stays where parent_id = :id)");
              s.require(roomId != 0, "no_vacancy");
              return s.persistChild("stays", "room_id", roomId);
            })
        .verifyWith(
            "book | book | book",
            t -> t.countRows("stays") == 2 && t.countDistinct("book", "room_id") == 2);
  }

  private static void addNightlyAllotment(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "nightlyallotment",
                "A stay updates versioned nights and rolls back all of them on a conflict"),
            Option.RESULT_CODES,
            Option.EAGER_CHILDREN)
        .addRoot("roomtypes", "name text default 'Double', rate bigint default 2100")
        .addChildren("nights", "night bigint, amount bigint default 1, version bigint default 0")
        .seedRows("nights", "night", "1", "2", "3")
        .addChildren("stays", "first_night bigint, total bigint")
        .onTransaction(
            "book",
            s -> {
              Document roomType = s.findRoot();
              for (Document night : s.findAll("nights", "night between :amount and :amount + 1")) {
                s.require(night.getLong("amount") > 0, "no_vacancy");
                night.incrementField("amount", -1);
              }
              return s.persistChild(
                  "stays", "first_night", s.amount, "total", roomType.getLong("rate") * 2);
            })
        .verifyWith(
            "book:1 | book:2", t -> t.countRows("stays") == 1 && t.sumRecords("nights") == 1);
  }

  private static void addForcedVersionIncrement(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "forcedversionincrement",
                "Adding an attendee increments the event's version to protect its capacity"),
            Option.EAGER_CHILDREN)
        .addRoot(
            "events",
            "capacity bigint default 2, registered_at timestamptz, version bigint default 0")
        .addChildren("attendees", "kind text")
        .seedRows("attendees", "kind", "'SPEAKER'")
        .onTransaction(
            "register",
            s -> {
              Document event = s.findRoot();
              s.require(
                  event.getList("attendees").size() < event.getLong("capacity"), "event_full");
              event.set("registered_at", Instant.now().toString());
              return s.persistChild("attendees", "kind", "GUEST");
            })
        .verifyWith("register | register", t -> t.countRows("attendees") == 2);
  }

  private static void addLockedWaitlist(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "lockedwaitlist",
                "An event's lock makes two cancellations promote different attendees"),
            Option.OPERATION_LOG)
        .addRoot("events", "capacity bigint default 2")
        .addChildren("attendees", "ticket bigint, status text")
        .seedRows(
            "attendees",
            "ticket, status",
            "1, 'GOING'",
            "2, 'GOING'",
            "3, 'WAITING'",
            "4, 'WAITING'",
            "5, 'WAITING'")
        .onTransaction(
            "cancel",
            s -> {
              s.lockRoot();
              s.findFirst("attendees", "ticket = :amount and status = 'GOING'")
                  .set("status", "CANCELLED");
              return Document.of(
                  "promoted",
                  s.findFirst("attendees", "status = 'WAITING'").set("status", "GOING"));
            })
        .verifyWith(
            "cancel:1 | cancel:2",
            t ->
                t.queryLong(
                        "select count(*) from @attendees where parent_id = :id and status = 'GOING'")
                    == 2);
  }

  private static void addPetVisits(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "petvisits",
                "Two visits are added to an eagerly loaded pet, which is echoed whole"),
            Option.EAGER_CHILDREN)
        .addRoot(
            "pets",
            "name text default 'Leo', species text default 'cat', birth_year bigint default 2019")
        .addChildren("visits", "description text")
        .seedRows("visits", "description", "'Vaccination'")
        .onTransaction(
            "visit",
            s ->
                s.findRoot()
                    .appendElement(
                        "visits", s.persistChild("visits", "description", "Treatment " + s.amount)))
        .verifyWith("visit:4 | visit:9", t -> t.countRows("visits") == 3);
  }

  private static void addLibraryCopies(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "librarycopies",
                "Two loans select the same copy, and a version conflict selects the next"),
            Option.RETRY,
            Option.SESSION_TOKENS)
        .addRoot("books", "title text default 'Dune'")
        .addChildren(
            "copies", "barcode bigint, status text default 'AVAILABLE', version bigint default 0")
        .seedRows("copies", "barcode", "9001", "9002")
        .addChildren(
            "loans", "barcode bigint, due_at timestamptz default now() + interval '21 days'")
        .onTransaction(
            "borrow",
            s -> {
              s.findRoot();
              Document copy =
                  s.findFirst("copies", "status = 'AVAILABLE'").set("status", "ON_LOAN");
              return s.persistChild("loans", "barcode", copy.get("barcode"));
            })
        .verifyWith(
            "borrow | borrow",
            t ->
                t.queryLong("select count(distinct barcode) from @loans where parent_id = :id")
                    == 2);
  }

  private static void addRemoteSeatReservation(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "remoteseatreservation",
                "A stale flight lookup precedes a conditional reservation in its service"),
            Option.UUID_KEYS)
        .addRoot("flights", "seats bigint default 3, fare bigint default 1400")
        .onPost(
            "reserve",
            s -> {
              s.require(s.updateRootIf("seats = seats - :amount", "seats >= :amount"), "sold_out");
              return s.findRoot();
            })
        .inService(Service.ORDERS)
        .addChildren("tickets", "amount bigint")
        .onPost(
            "book",
            s -> {
              Document flight = s.fetchRoot();
              s.require(flight.getLong("seats") >= s.amount, 422, "not_enough_seats");
              s.simulateWork();
              s.fetchDocument("reserve");
              Document ticket =
                  s.persistChild("tickets", "amount", flight.getLong("fare") * s.amount);
              s.callGateway("charges", ticket.getLong("amount"), ticket.getString("id"));
              return ticket;
            })
        .verifyRoot("book:2 | book:2", "seats = 1", t -> t.sumGateway("charges") == 2800);
  }

  private static void addFailedBookingRecord(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "failedbookingrecord",
                "Every booking attempt is stored, and ends as confirmed or failed"),
            Option.DATABASE_CLOCK)
        .addRoot("tours", "seats bigint default 1")
        .onPost(
            "reserve",
            s -> {
              s.require(s.updateRootIf("seats = seats - 1", "seats > 0"), "sold_out");
              return s.findRoot();
            })
        .inService(Service.ORDERS)
        .addChildren("bookings", "status text default 'PENDING'")
        .onPost(
            "book",
            s -> {
              s.fetchRoot();
              s.persistChild("bookings");
              Document booking = s.findFirst("bookings", "created_by = :user");
              s.simulateWork();
              booking.set("status", s.callService("reserve") ? "CONFIRMED" : "FAILED");
              s.flushEntities();
              return booking;
            })
        .verifyWith(
            "book | book",
            t ->
                t.queryLong(
                            "select count(*) from @bookings where parent_id = :id and status = 'CONFIRMED'")
                        == 1
                    && t.countRows("bookings") == 2);
  }

  private static void addGuardedWithdrawal(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "guardedwithdrawal",
                "Only the soft delete that matches an active enrollment frees a seat"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES)
        .addRoot("courses", "free_seats bigint default 0")
        .addChildren("enrollments", "term text")
        .seedRows("enrollments", "term", "'SPRING'")
        .onTransaction(
            "withdraw",
            s -> {
              s.findRoot();
              Document enrollment = s.findFirst("enrollments", "true");
              if (s.update(
                      "update @enrollments set deleted = true where id = ? and deleted = false",
                      enrollment.get("id"))
                  == 1) {
                s.updateRoot("free_seats = free_seats + 1");
              }
              return Document.of("withdrawn", true);
            })
        .verifyRoot("withdraw | withdraw", "free_seats = 1");
  }

  private static void addReenrollment(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "reenrollment",
                "A partial unique index allows one enrollment beside soft-deleted ones"),
            Option.SESSION_TOKENS,
            Option.SERVER_ERRORS,
            Option.UUID_KEYS)
        .addRoot("courses", "title text default 'Algebra'")
        .addChildren("enrollments", "term text")
        .seedRows("enrollments", "term, deleted", "'SPRING', true")
        .addSchema("create unique index on @enrollments (parent_id, term) where not deleted")
        .onTransaction(
            "enroll",
            s -> {
              s.findRoot();
              s.require(s.countWhere("enrollments", "term = 'SPRING'") == 0, "already_enrolled");
              return s.persistChild("enrollments", "term", "SPRING");
            })
        .verifyWith(
            "enroll | enroll",
            t ->
                t.queryLong(
                        "select count(*) from @enrollments where parent_id = :id and not deleted")
                    == 1);
  }

  private static void addLessonProgress(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "lessonprogress",
                "Lessons are completed separately, and progress is computed on each read"),
            Option.SESSION_TOKENS,
            Option.EAGER_CHILDREN)
        .addRoot("courses", "title text default 'SQL'")
        .addChildren(
            "lessons", "number bigint, status text default 'OPEN', completed_at timestamptz")
        .seedRows("lessons", "number", "1", "2")
        .onTransaction(
            "complete",
            s -> {
              s.findRoot();
              s.findFirst("lessons", "number = :amount")
                  .set("status", "DONE")
                  .set("completed_at", Instant.now().toString());
              s.flushEntities();
              return Document.of("percent", 50 * s.countWhere("lessons", "status = 'DONE'"));
            })
        .onGet(
            "progress",
            s -> Document.of("completed", s.countWhere("lessons", "status = 'OPEN'") == 0))
        .verifyWith(
            "complete:1 | complete:2",
            t ->
                t.queryLong(
                        "select count(*) from @lessons where parent_id = :id and status = 'DONE'")
                    == 2);
  }

  private static void addExamSubmission(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "examsubmission",
                "A version conflict rolls back the second grade of one exam attempt"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES,
            Option.OPERATION_LOG)
        .addRoot(
            "attempts",
            "status text default 'STARTED', score bigint default 0, version bigint default 0")
        .addChildren("answers", "amount bigint")
        .seedRows("answers", "amount", "5", "0", "3")
        .addChildren("grades", "amount bigint")
        .onTransaction(
            "submit",
            s -> {
              Document attempt = s.findRoot();
              s.require(attempt.hasStatus("STARTED"), "already_submitted");
              attempt.set("status", "GRADED").set("score", s.sumRecords("answers"));
              s.persistChild("grades", "amount", attempt.get("score"));
              return attempt;
            })
        .verifyRoot("submit | submit", "score = 8", t -> t.countRows("grades") == 1);
  }

  private static void addTicketScan(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "ticketscan", "Every scan is logged, and a conditional update admits one"),
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK)
        .addRoot("tickets", "status text default 'VALID', gate bigint")
        .addChildren("scans", "gate bigint, admitted boolean")
        .onTransaction(
            "scan",
            s -> {
              boolean admitted =
                  s.findRoot().hasStatus("VALID")
                      && s.updateRootIf("status = 'USED', gate = :amount", "status = 'VALID'");
              return s.persistChild("scans", "gate", s.amount, "admitted", admitted);
            })
        .verifyWith(
            "scan:1 | scan:2",
            t ->
                t.queryLong("select count(*) from @scans where parent_id = :id and admitted") == 1
                    && t.countRows("scans") == 2);
  }

  private static void addRestaurantCovers(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "restaurantcovers", "A Redis lock encloses the transaction and its flush"),
            Option.RESULT_CODES)
        .addRoot("sittings", "covers bigint default 10")
        .addChildren("reservations", "amount bigint")
        .onPost(
            "reserve",
            s -> {
              Document reservation = new Document();
              s.runLocked(
                  100,
                  () ->
                      s.runTransaction(
                          () -> {
                            Document sitting = s.findRoot();
                            s.require(sitting.getLong("covers") >= s.amount, "fully_booked");
                            sitting.incrementField("covers", -s.amount);
                            reservation.putAll(s.persistChild("reservations", "amount", s.amount));
                            s.simulateWork();
                            s.flushEntities();
                          }));
              return reservation;
            })
        .verifyWith(
            "reserve:4 | reserve:5 | reserve:3",
            t ->
                t.sumRecords("reservations") + t.selectLong("sittings", "covers") == 10
                    && t.countRows("reservations") > 0);
  }

  private static void addClinicQueueNumber(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "clinicqueuenumber",
                "An increment and a reload in one transaction assign queue numbers"),
            Option.DATABASE_CLOCK,
            Option.OPERATION_LOG)
        .addRoot("clinics", "last_number bigint default 14")
        .addChildren("registrations", "number bigint")
        .onTransaction(
            "register",
            s -> {
              s.findRoot();
              s.updateRoot("last_number = last_number + 1");
              return s.persistChild("registrations", "number", s.findRoot().get("last_number"));
            })
        .verifyWith(
            "register | register | register", t -> t.countDistinct("register", "number") == 3);
  }

  private static void addBoardingPass(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "boardingpass",
                "A repeated check-in returns the boarding pass that won the unique key"),
            Option.SESSION_TOKENS,
            Option.UUID_KEYS,
            Option.RETRY)
        .addRoot("bookings", "seat text default '14C'")
        .addChildren("passes", "seat text, barcode text, unique (parent_id)")
        .onTransaction(
            "checkin",
            s -> {
              Document booking = s.findRoot();
              var passes = s.findAll("passes", "true");
              return passes.isEmpty()
                  ? s.persistChild(
                      "passes",
                      "seat",
                      booking.get("seat"),
                      "barcode",
                      UUID.randomUUID().toString())
                  : passes.get(0);
            })
        .verifyWith(
            "checkin | checkin", t -> t.countRows("passes") == 1 && t.countOk("checkin") == 2);
  }

  private static void addReservationPaging(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "reservationpaging",
                "A page's count and rows are read while reservations are added"),
            Option.RESULT_CODES)
        .addRoot("venues", "name text default 'Open day'")
        .addChildren("reservations", "party_size bigint")
        .seedRows("reservations", "party_size", "2", "4")
        .onTransaction(
            "reserve",
            s -> {
              s.findRoot();
              return s.persistChild("reservations", "party_size", s.amount);
            })
        .onGet(
            "search",
            s -> {
              long total = s.countWhere("reservations", "party_size > 1");
              s.simulateWork();
              return Document.of(
                  "total",
                  total,
                  "rows",
                  s.queryDocuments(
                      "select * from @reservations where parent_id = :id and party_size > 1"
                          + " order by id desc limit 3"));
            })
        .verifyWith("reserve:3 | search+30 | reserve:6", t -> t.countRows("reservations") == 4);
  }

  private static void addRoomHousekeeping(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "roomhousekeeping",
                "Dynamic updates keep housekeeping and maintenance states apart"),
            Option.DYNAMIC_UPDATE,
            Option.EAGER_CHILDREN)
        .addRoot("rooms", "cleaning text default 'DIRTY', maintenance text default 'DUE'")
        .addChildren("tasks", "kind text")
        .onTransaction(
            "clean",
            s -> {
              Document room = s.findRoot();
              s.persistChild("tasks", "kind", "CLEANING");
              return room.set("cleaning", "CLEAN");
            })
        .inService(Service.ORDERS)
        .onTransaction(
            "repair",
            s -> {
              Document room = s.findRoot();
              s.persistChild("tasks", "kind", "REPAIR");
              return room.set("maintenance", "DONE");
            })
        .verifyRoot("clean | repair", "cleaning = 'CLEAN' and maintenance = 'DONE'");
  }

  private static void addRentalExtension(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "rentalextension",
                "Two paid extensions retry their versioned due date and charge after the commit"),
            Option.RETRY,
            Option.UUID_KEYS)
        .addRoot(
            "rentals",
            "daily_rate bigint default 800, due_at timestamptz default '2030-05-01T10:00:00Z', version bigint default 0")
        .addChildren("extensions", "amount bigint")
        .onTransaction(
            "extend",
            s -> {
              Document rental = s.findRoot();
              Document extension =
                  s.persistChild("extensions", "amount", rental.getLong("daily_rate") * s.amount);
              s.runAfterCommit(
                  () ->
                      s.callGateway(
                          "charges", extension.getLong("amount"), extension.getString("id")));
              return rental.set(
                  "due_at",
                  Instant.parse(rental.getString("due_at"))
                      .plusSeconds(86_400 * s.amount)
                      .toString());
            })
        .verifyRoot(
            "extend:2 | extend:3",
            "due_at = '2030-05-06T10:00:00Z'",
            t -> t.sumGateway("charges") == 4000);
  }
}
