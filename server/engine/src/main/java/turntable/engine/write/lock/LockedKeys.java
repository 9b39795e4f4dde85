package turntable.engine.write.lock;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.GrantedKey;
import turntable.engineapi.LockMode;

/** Keys and their modes, as a {@link Grant} carries them. */
public final class LockedKeys {
  private LockedKeys() {}

  public static byte[] encode(Map<RowKey, LockMode> keys) {
    List<GrantedKey> granted = new ArrayList<>(keys.size());
    keys.forEach((key, mode) -> granted.add(new GrantedKey(key.constraint(), key.sent(), mode)));
    return GrantedKey.encode(granted);
  }

  public static Map<RowKey, LockMode> decode(byte[] bytes, Layout layout) {
    Map<RowKey, LockMode> keys = new LinkedHashMap<>();
    GrantedKey.decode(bytes)
        .forEach(key -> keys.put(layout.sentKey(key.constraint(), key.value()), key.mode()));
    return keys;
  }
}
