"""What a sender's kernels need beyond arithmetic: calls of C functions, structures and atomic operations."""

import ctypes
from enum import IntEnum
from typing import Any

from llvmlite import ir

from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE, I32, I64, FunctionBuilder, Operand, Value

WORD_SIZE = 8
PY_BUFFER_WORD_COUNT = 10  # `Py_buffer` is a part of the stable ABI. It starts with the address, owner and size.

libc = ctypes.CDLL(None)


def get_function_address(function: Any) -> int:
    return ctypes.cast(function, ctypes.c_void_p).value or 0


def get_read_address(view: memoryview) -> int:
    """Return the address of a contiguous `view`. Unlike `from_buffer` of `ctypes`, this accepts a read-only one."""
    py_buffer = (ctypes.c_size_t * PY_BUFFER_WORD_COUNT)()
    try:
        ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(view), py_buffer, 0)
        return int(py_buffer[0])
    finally:
        ctypes.pythonapi.PyBuffer_Release(py_buffer)


def keep_gil(kernel: Any) -> Any:
    """Return a variant of `kernel` that keeps the GIL, and raises any exception that Python's C API has set."""
    return ctypes.PYFUNCTYPE(ctypes.c_int64, *kernel.argtypes)(get_function_address(kernel))


def _convert_operand(code: FunctionBuilder, operand: Operand) -> Value:
    return operand if isinstance(operand, Value) else code.create_constant(operand)


def call_function(code: FunctionBuilder, function: Any, *arguments: Operand) -> Value:
    """Call a `ctypes` function, or the one at an address. Its arguments and result must be integers or pointers."""
    address = function if isinstance(function, Value) else code.create_constant(get_function_address(function))
    pointer = address.builder.inttoptr(address.read(), ir.FunctionType(I64, [I64] * len(arguments)).as_pointer())
    values = [_convert_operand(code, argument).read() for argument in arguments]
    return Value(address.builder, address.builder.call(pointer, values))


def is_success(status: Value) -> Value:
    """Tell whether a C function that returns `int` has returned 0. The upper half of `status` is undefined."""
    return status.truncate(I32) == 0


def allocate_words(code: FunctionBuilder, word_count: int) -> Value:
    """Return the address of uninitialized memory on the stack."""
    builder = code.arguments[0].builder
    with builder.goto_entry_block():
        return Value(builder, builder.ptrtoint(builder.alloca(I64, word_count), I64))


def get_field_address(structure: Value, field: IntEnum | int) -> Value:
    """A structure is an array of aligned 64-bit words, and `field` is an index into it."""
    return structure + int(field) * WORD_SIZE


def _get_field_pointer(structure: Value, field: IntEnum | int) -> ir.Value:
    return structure.builder.inttoptr(get_field_address(structure, field).read(), I64.as_pointer())


def load_field(structure: Value, field: IntEnum | int) -> Value:
    """Atomic, and ordered before later accesses."""
    return Value(structure.builder, structure.builder.load_atomic(_get_field_pointer(structure, field), "acquire", 8))


def store_field(structure: Value, field: IntEnum | int, value: Operand) -> None:
    """Atomic, and ordered after earlier accesses."""
    pointer = _get_field_pointer(structure, field)
    structure.builder.store_atomic(structure.convert_operand(value), pointer, "release", 8)


def update_field(operation: str, structure: Value, field: IntEnum | int, value: Operand) -> Value:
    """Apply LLVM's atomic `operation`, such as "sub" or "xchg", and return the previous value."""
    pointer, builder = _get_field_pointer(structure, field), structure.builder
    return Value(builder, builder.atomic_rmw(operation, pointer, structure.convert_operand(value), "seq_cst"))


def replace_field(structure: Value, field: IntEnum | int, expected: Operand, value: Operand) -> Value:
    """Atomically store `value` if the field holds `expected`, and return whether it did."""
    pointer, builder = _get_field_pointer(structure, field), structure.builder
    outcome = builder.cmpxchg(pointer, structure.convert_operand(expected), structure.convert_operand(value), "seq_cst")
    return Value(builder, builder.extract_value(outcome, 1))


def order_loads(code: FunctionBuilder) -> None:
    """Order every earlier load before every later access."""
    code.arguments[0].builder.fence("acquire")


def store_uncached(address: Value, vector: Value) -> None:
    """Store a cache line without reading it first. An atomic update of any field publishes such stores."""
    builder = address.builder
    store = builder.store(vector.read(), builder.inttoptr(address.read(), vector.type.as_pointer()), CACHE_LINE_SIZE)
    store.set_metadata("nontemporal", builder.module.add_metadata([I32(1)]))
