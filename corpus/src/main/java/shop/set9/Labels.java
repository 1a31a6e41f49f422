package shop.set9;

import java.util.Set;
import shop.Flow;

/** The labels of set 9, kept apart from the flows' code. A flow that is not listed is correct. */
final class Labels {
  private static final Set<String> BUGS =
      Set.of(
          "acquirerfailover", // Both acquirers charge the order.
          "paylink", // A stale lock is deleted twice, so both requests pay.
          "capturevoid", // A cancelled order is charged and never refunded.
          "printcredit", // Two top-ups share a key, so one is credited unpaid.
          "sharedreservation", // A declined attempt frees the unit that the other bought.
          "floorzero", // Stock is oversold, and the level stops at zero.
          "inboundpromise", // The locking statement's sum is stale: supply is oversold.
          "soldoutreset", // Resetting the negative counter erases a delivery.
          "quickadd", // The repeated attempts have no WATCH, so a line is lost.
          "emptyline", // Deleting the empty line erases an addition.
          "dutyandfreight", // The count precedes the result, so the duty is not billed.
          "gamekey", // Both requests deliver the missing keys of one order.
          "renttoown", // The extension puts an expiry on a purchased title.
          "ticketpack", // One buyer's offset points to the other's ticket.
          "milesretry", // The retry keeps the stale balance, so miles are lost.
          "yearendexpiry", // Old points are both spent and expired.
          "monthlyspend", // The losing insert drops its purchase.
          "creditnoteupsert", // A credit note is overwritten after its refund.
          "draftrebuild", // Both sets of lines stay, so the charge is doubled.
          "currencyswitch", // Euros are credited as kronor.
          "affiliatecashout", // Both runs have one worker name, and pay the same rows.
          "refillstation", // A customer pays for another's goods too.
          "changepickupday", // The briefly released unit is sold again.
          "prepaidlookup", // The locked prepayment is skipped, so the till charges again.
          "proofapproval", // The new proof is version 1 too, and gets the old price.
          "orderflags", // The artwork hold or the paid flag is erased.
          "fabricbolt", // The cut goes on without the lock: the bolt is oversold.
          "cumulativeack", // A later acknowledgement deletes the order that failed.
          "reroutetimeout", // Both suppliers are paid for one order.
          "feedcursor", // A stock change is applied twice.
          "stockstamp", // The older level gets the later stamp and stays listed.
          "regionalprices", // One region's new price is reverted.
          "surchargestamp", // Edits in one second share a stamp, so one is lost.
          "pagedincrease", // The pages shift, so one product is raised twice.
          "ordersdedupe", // save() merges the duplicate, which is charged again.
          "blanketorder", // Hibernate ignores the copied version: a call-off is lost.
          "prepaidfreight", // A self-call has no transaction, so a debit is lost.
          "consignmentuse"); // The same units are sold and recalled.

  private Labels() {}

  static Flow.Label getLabel(String name) {
    return BUGS.contains(name) ? Flow.Label.BUG : Flow.Label.CORRECT;
  }
}
