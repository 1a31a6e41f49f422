package io.raceproof.collector.peer;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.Set;

/** The binary form of a {@link WindowView}. */
final class WindowViewCodec {
  private WindowViewCodec() {}

  static void writeView(ByteWriter writer, WindowView view) {
    writer.writeLong(view.coverage().fromMicros());
    writer.writeLong(view.coverage().throughMicros());
    writer.writeList(view.coverage().defects(), defect -> writeDefect(writer, defect));
    writer.writeLong(view.expiredBeforeMicros());
  }

  static WindowView readView(ByteReader reader) {
    return new WindowView(
        new Coverage(
            reader.readLong(), reader.readLong(), reader.readList(() -> readDefect(reader))),
        reader.readLong());
  }

  private static void writeDefect(ByteWriter writer, WindowDefect defect) {
    MissingEvidence evidence = defect.evidence();
    writer.writeEnum(evidence.cause());
    writer.writeLong(evidence.emitterId());
    writer.writeSignedVarLong(evidence.firstSequence());
    writer.writeSignedVarLong(evidence.lastSequence());
    writer.writeString(evidence.detail());
    writer.writeLong(defect.startMicros());
    writer.writeLong(defect.endMicros());
    writer.writeEnum(defect.scope());
    writer.writeList(defect.ids(), writer::writeLong);
    writer.writeBoolean(defect.permanent());
    writer.writeList(defect.otherEmitterIds(), writer::writeLong);
  }

  private static WindowDefect readDefect(ByteReader reader) {
    MissingEvidence evidence =
        new MissingEvidence(
            reader.readEnum(MissingEvidence.Cause.values()),
            reader.readLong(),
            reader.readSignedVarLong(),
            reader.readSignedVarLong(),
            reader.readString());
    return new WindowDefect(
        evidence,
        reader.readLong(),
        reader.readLong(),
        reader.readEnum(WindowDefect.Scope.values()),
        Set.copyOf(reader.readList(reader::readLong)),
        reader.readBoolean(),
        Set.copyOf(reader.readList(reader::readLong)));
  }
}
