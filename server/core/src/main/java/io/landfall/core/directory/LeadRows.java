package io.landfall.core.directory;

import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Map;
import java.util.TreeMap;

/// Keeps each cell's [Lead] in the directory's [GroupRows.Table#STATE].
final class LeadRows {
    private static final byte PREFIX = 'l';

    private LeadRows() {}

    /// By cell.
    static Map<Integer, Lead> load(GroupRows.View rows) {
        Map<Integer, Lead> leads = new TreeMap<>();
        rows.scan(GroupRows.Table.STATE, key(0), (key, row) -> {
            if (key[0] == PREFIX) {
                Lead lead = Lead.read(new Decoder(row));
                leads.put(lead.cell(), lead);
            }
            return key[0] == PREFIX;
        });
        return leads;
    }

    static void save(Lead lead, GroupRows.Writer rows) {
        rows.put(
                GroupRows.Table.STATE,
                key(lead.cell()),
                lead.write(new Encoder()).toArray());
    }

    private static byte[] key(int cell) {
        return new Encoder().number(PREFIX).fixed(cell).toArray();
    }
}
