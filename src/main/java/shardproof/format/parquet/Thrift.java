package shardproof.format.parquet;

import shardproof.format.FileFault;

/**
 * Reads Thrift's compact protocol in place. The generated classes build every statistic and list of a footer, which for
 * a small file costs more than its rows, and they allocate whatever a damaged length asks for.
 *
 * <p>A struct is read as {@code for (int id = in.first(); id != STOP; id = in.next(id))}, with one read or {@link #skip}
 * for each field.
 */
final class Thrift {
    static final int STOP = 0;
    static final int BYTE = 3;
    static final int I32 = 5;
    static final int I64 = 6;
    static final int DOUBLE = 7;
    static final int BINARY = 8;
    static final int STRUCT = 12;

    private static final int TRUE = 1;
    private static final int FALSE = 2;
    private static final int I16 = 4;
    private static final int LIST = 9;
    private static final int SET = 10;
    private static final int MAP = 11;
    private static final int UUID = 13;
    private static final int LONG_LIST = 15;
    private static final int MAX_DEPTH = 32;

    final Cursor cursor;

    /** The type of what comes next. */
    private int type = STRUCT;

    Thrift(Cursor cursor) {
        this.cursor = cursor;
    }

    /** Enters a struct, and returns its first field's id. */
    int first() throws FileFault {
        cursor.require(type == STRUCT);
        return next(0);
    }

    int next(int previousId) throws FileFault {
        int header = cursor.unsignedByte();
        if (header == STOP) {
            // A list of structs goes on with another.
            type = STRUCT;
            return STOP;
        }
        type = header & 0xf;
        long id = header > 0xf ? previousId + (header >>> 4) : cursor.zigzag();
        cursor.require(id != STOP && id == (short) id);
        return (int) id;
    }

    /** Enters a list, and returns its size. */
    int list(int elementType) throws FileFault {
        int size = list();
        cursor.require(size == 0 || type == elementType);
        return size;
    }

    /** The same for elements of any type, which each read then checks. */
    int list() throws FileFault {
        cursor.require(type == LIST);
        return listHeader();
    }

    /** Whether what comes next has a type that Parquet uses, or none, as the elements of an empty list may. */
    boolean isOfParquet() {
        return type <= LIST || type == STRUCT;
    }

    boolean isStruct() {
        return type == STRUCT;
    }

    boolean isList() {
        return type == LIST;
    }

    boolean isBool() {
        return type == TRUE || type == FALSE;
    }

    int i16() throws FileFault {
        long value = cursor.zigzag();
        cursor.require(type == I16 && value == (short) value);
        return (int) value;
    }

    boolean bool() throws FileFault {
        cursor.require(type == TRUE || type == FALSE);
        return type == TRUE;
    }

    int i32() throws FileFault {
        long value = cursor.zigzag();
        cursor.require(type == I32 && value == (int) value);
        return (int) value;
    }

    long i64() throws FileFault {
        cursor.require(type == I64);
        return cursor.zigzag();
    }

    Cursor binary() throws FileFault {
        cursor.require(type == BINARY);
        return cursor.slice(cursor.varint());
    }

    /** The start of a string. */
    String string(int maxBytes) throws FileFault {
        return binary().text(maxBytes);
    }

    /** For a field that some old writers use for another type. */
    long numberOrZero() throws FileFault {
        if (type == I32 || type == I64) {
            return cursor.zigzag();
        }
        skip();
        return 0;
    }

    /** Reads a list of booleans, and returns its elements. Each is one byte, which is 1 for true. */
    Cursor bools() throws FileFault {
        cursor.require(type == LIST);
        int size = listHeader();
        cursor.require(size == 0 || type == TRUE || type == FALSE);
        return cursor.slice(size);
    }

    /** Passes over a field's value, and returns a reader of just that value. */
    Thrift later() throws FileFault {
        int start = cursor.position;
        int valueType = type;
        skip();
        Thrift value = new Thrift(cursor.since(start));
        value.type = valueType;
        return value;
    }

    /** A reader of the same bytes, which leaves this one where it is. */
    Thrift copy() {
        Thrift copy = new Thrift(cursor.copy());
        copy.type = type;
        return copy;
    }

    /** Passes over a field's value, or over a struct in a list. */
    void skip() throws FileFault {
        skip(type, 0);
    }

    /** Passes over a value that must have this type. */
    void skip(int expected) throws FileFault {
        cursor.require(type == expected);
        skip();
    }

    private void skip(int skipped, int depth) throws FileFault {
        cursor.require(depth < MAX_DEPTH);
        switch (skipped) {
            case TRUE, FALSE -> {}
            case BYTE -> cursor.take(1);
            case I16, I32, I64 -> cursor.varint();
            case DOUBLE -> cursor.take(Double.BYTES);
            case UUID -> cursor.take(2 * Long.BYTES);
            case BINARY -> cursor.take(cursor.varint());
            case LIST, SET -> {
                int size = listHeader();
                skipElements(size, type, type, depth);
            }
            case MAP -> {
                int size = size(cursor.varint());
                int types = size == 0 ? 0 : cursor.unsignedByte();
                skipElements(2 * size, types >>> 4, types & 0xf, depth);
            }
            case STRUCT -> {
                for (int id = next(0); id != STOP; id = next(id)) {
                    skip(type, depth + 1);
                }
            }
            default -> throw cursor.damaged();
        }
    }

    private void skipElements(int count, int evenType, int oddType, int depth) throws FileFault {
        for (int i = 0; i < count; i++) {
            int element = i % 2 == 0 ? evenType : oddType;
            // Only in a field's header does a boolean take no byte of its own.
            skip(element == TRUE || element == FALSE ? BYTE : element, depth + 1);
        }
    }

    private int listHeader() throws FileFault {
        int header = cursor.unsignedByte();
        type = header & 0xf;
        return size(header >>> 4 == LONG_LIST ? cursor.varint() : header >>> 4);
    }

    private int size(long size) throws FileFault {
        cursor.require(size >= 0 && size <= cursor.remaining());
        return (int) size;
    }
}
