package turntable.engineapi;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import turntable.net.codec.Codec;
import turntable.sql.schema.Relation;

/**
 * The relation in each slot of a statement. A write has its target in several, and it is sent once.
 * Each is encoded by itself, so that both ends can keep the result for every statement on it.
 */
public record Slots(List<byte[]> distinct, List<Integer> indexes) {
  public static final Codec<Relation> CODEC = Codec.tagged(Relation.class);

  public static Slots of(List<Relation> slots, Function<Relation, byte[]> encode) {
    List<Relation> distinct = new ArrayList<>(2);
    List<byte[]> encoded = new ArrayList<>(2);
    List<Integer> indexes = new ArrayList<>(slots.size());
    for (Relation relation : slots) {
      if (!distinct.contains(relation)) {
        distinct.add(relation);
        encoded.add(encode.apply(relation));
      }
      indexes.add(distinct.indexOf(relation));
    }
    return new Slots(List.copyOf(encoded), List.copyOf(indexes));
  }

  public List<Relation> relations(Function<byte[], Relation> decode) {
    Relation[] decoded = new Relation[distinct.size()];
    for (int i = 0; i < decoded.length; i++) {
      decoded[i] = decode.apply(distinct.get(i));
    }
    List<Relation> slots = new ArrayList<>(indexes.size());
    for (int index : indexes) {
      slots.add(decoded[index]);
    }
    return slots;
  }
}
