"""Operators and structured control flow on top of llvmlite's `IRBuilder`, so that a kernel reads like Python.

Running a kernel's Python function *generates* its code. So a Python `for` is unrolled and a Python `if` selects code,
whereas `loop_range`, `loop_while` and `branch_if` become jumps. Scalars, including addresses, are signed 64-bit
integers. Operators on vectors work on each element, and `>>` shifts in zeros. Floating-point operators follow IEEE 754
and are never fused or reordered, so their results are the same on every CPU. Any comparison with a NaN is false.
"""

import functools
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TypeAlias

from llvmlite import ir

Operand: TypeAlias = "Value | float"
I1, I8, I16, I32, I64 = (ir.IntType(width) for width in (1, 8, 16, 32, 64))
F32, F64 = ir.FloatType(), ir.DoubleType()
CACHE_LINE_SIZE = 64


def create_vector_type(element_type: ir.IntType, size: int) -> ir.VectorType:
    """Return the type of a vector of `size` bytes."""
    return ir.VectorType(element_type, size * 8 // element_type.width)


@functools.cache  # A vector constant is slow to create and to format, and keeps its text.
def _create_constant(value_type: ir.Type, value: float | tuple[float, ...]) -> ir.Constant:
    """For a vector type, `value` is all elements or the value of each."""
    if isinstance(value_type, ir.VectorType):
        return ir.Constant(value_type, list(value) if isinstance(value, tuple) else [value] * value_type.count)
    return ir.Constant(value_type, value)


def _is_float(value_type: ir.Type) -> bool:
    return getattr(value_type, "element", value_type) in (F32, F64)


def _get_intrinsic_suffix(value_type: ir.Type) -> str:
    if isinstance(value_type, ir.VectorType):
        return f"v{value_type.count}{value_type.element.intrinsic_name}"
    return str(value_type.intrinsic_name)


_FLOAT_INSTRUCTIONS = {"add": "fadd", "sub": "fsub", "mul": "fmul", "icmp_signed": "fcmp_ordered"}


def _create_operator(instruction: str, *predicate: str) -> Callable[["Value", Operand], "Value"]:
    def apply_operator(left: "Value", right: Operand) -> "Value":
        name = _FLOAT_INSTRUCTIONS.get(instruction, instruction) if _is_float(left.type) else instruction
        emit = getattr(left.builder, name)
        return Value(left.builder, emit(*predicate, left.read(), left.convert_operand(right)))

    return apply_operator


class Value:
    """The result of an instruction."""

    def __init__(self, builder: ir.IRBuilder, value: ir.Value) -> None:
        self.builder, self._value, self.type = builder, value, value.type

    def read(self) -> ir.Value:
        return self._value

    def convert_operand(self, operand: Operand) -> ir.Value:
        return operand.read() if isinstance(operand, Value) else _create_constant(self.type, operand)

    __add__ = __radd__ = _create_operator("add")
    __sub__ = _create_operator("sub")
    __mul__ = __rmul__ = _create_operator("mul")
    __floordiv__ = _create_operator("udiv")
    __truediv__ = _create_operator("fdiv")
    __and__ = _create_operator("and_")
    __or__ = _create_operator("or_")
    __xor__ = _create_operator("xor")
    __lshift__ = _create_operator("shl")
    __rshift__ = _create_operator("lshr")
    __lt__ = _create_operator("icmp_signed", "<")
    __le__ = _create_operator("icmp_signed", "<=")
    __gt__ = _create_operator("icmp_signed", ">")
    __ge__ = _create_operator("icmp_signed", ">=")
    __eq__ = _create_operator("icmp_signed", "==")  # type: ignore[assignment]
    __ne__ = _create_operator("icmp_signed", "!=")  # type: ignore[assignment]

    def __bool__(self) -> bool:
        raise TypeError("a Value is unknown while code is generated; use branch_if or select")

    def reinterpret(self, value_type: ir.Type) -> "Value":
        return Value(self.builder, self.builder.bitcast(self.read(), value_type))

    def extend(self, value_type: ir.Type = I64) -> "Value":
        """Return the value in a wider type, with leading zeros."""
        return Value(self.builder, self.builder.zext(self.read(), value_type))

    def truncate(self, value_type: ir.Type) -> "Value":
        return Value(self.builder, self.builder.trunc(self.read(), value_type))

    def convert(self, value_type: ir.Type, is_signed: bool = True) -> "Value":
        """Convert an integer to a float, a float to another width, or a float to an integer, rounding toward zero.

        `is_signed` describes the integer. The result is undefined for a float outside the range of the integer.
        """
        if not _is_float(self.type):
            emit = self.builder.sitofp if is_signed else self.builder.uitofp
        elif not _is_float(value_type):
            emit = self.builder.fptosi if is_signed else self.builder.fptoui
        else:
            emit = self.builder.fpext if getattr(value_type, "element", value_type) == F64 else self.builder.fptrunc
        return Value(self.builder, emit(self.read(), value_type))

    def get_element(self, index: int) -> "Value":
        return Value(self.builder, self.builder.extract_element(self.read(), I32(index)))

    def count_trailing_zeros(self) -> "Value":
        return Value(self.builder, self.builder.cttz(self.read(), I1(0)))

    def count_set_bits(self) -> "Value":
        return Value(self.builder, self.builder.ctpop(self.read()))

    def pack_bits(self) -> "Value":
        """Return the integer whose bit `i` is element `i` of this result of a vector comparison."""
        return self.reinterpret(ir.IntType(self.type.count)).extend()

    def swap_bytes(self) -> "Value":
        return Value(self.builder, self.builder.bswap(self.read()))

    def shuffle(self, other: "Value", indexes: Sequence[int]) -> "Value":
        """Return the vector of the elements at `indexes` in the concatenation of this vector and `other`."""
        mask = _create_constant(ir.VectorType(I32, len(indexes)), tuple(indexes))
        return Value(self.builder, self.builder.shuffle_vector(self.read(), other.read(), mask))

    def broadcast(self, vector_type: ir.VectorType) -> "Value":
        element = self if _is_float(self.type) else self.truncate(vector_type.element)
        single = element.reinterpret(ir.VectorType(vector_type.element, 1))
        return single.shuffle(single, [0] * vector_type.count)


class Variable(Value):
    """A mutable value. Each use reads it again, so `alias = variable` is no snapshot, but `variable + 0` is."""

    def __init__(self, builder: ir.IRBuilder, value_type: ir.Type) -> None:
        with builder.goto_entry_block():
            self._pointer = builder.alloca(value_type)
        self.builder, self.type = builder, value_type

    def read(self) -> ir.Value:
        return self.builder.load(self._pointer)

    def assign(self, value: Operand) -> None:
        self.builder.store(self.convert_operand(value), self._pointer)

    def increment(self, value: Operand) -> None:
        self.assign(self + value)


class FunctionBuilder:
    """Generates one function, with `argument_count` integer arguments and an integer result."""

    def __init__(self, name: str, argument_count: int, vector_size: int) -> None:
        self.module = ir.Module(name)
        self.vector_size = vector_size  # Bytes in a vector register of the target.
        function = ir.Function(self.module, ir.FunctionType(I64, [I64] * argument_count), name)
        self._builder = ir.IRBuilder(function.append_basic_block())
        self.arguments = [Value(self._builder, argument) for argument in function.args]

    def create_constant(self, value: float | tuple[float, ...], value_type: ir.Type = I64) -> Value:
        return Value(self._builder, _create_constant(value_type, value))

    def create_variable(self, initial_value: Operand) -> Variable:
        value = self._convert_operand(initial_value)
        variable = Variable(self._builder, value.type)
        variable.assign(value)
        return variable

    def allocate_on_stack(self, size: int) -> Value:
        """Return the address of `size` undefined bytes, which start a cache line and last until the kernel returns."""
        with self._builder.goto_entry_block():
            pointer = self._builder.alloca(ir.ArrayType(I8, size))
        pointer.align = CACHE_LINE_SIZE
        return Value(self._builder, self._builder.ptrtoint(pointer, I64))

    def allocate_memory(self, size: int) -> Value:
        """Return the address of `size` undefined bytes on the heap, which start a cache line, or 0 on failure."""
        function = ir.Function(self.module, ir.FunctionType(I64, [I64, I64]), "aligned_alloc")
        aligned_size = -(-size // CACHE_LINE_SIZE) * CACHE_LINE_SIZE
        return Value(self._builder, self._builder.call(function, [I64(CACHE_LINE_SIZE), I64(aligned_size)]))

    def free_memory(self, address: Value) -> None:
        self._builder.call(ir.Function(self.module, ir.FunctionType(ir.VoidType(), [I64]), "free"), [address.read()])

    def _convert_operand(self, operand: Operand) -> Value:
        return operand if isinstance(operand, Value) else self.create_constant(operand)

    def _create_pointer(self, address: Value, value_type: ir.Type = I8) -> ir.Value:
        return self._builder.inttoptr(address.read(), value_type.as_pointer())

    def load(self, address: Value, value_type: ir.Type) -> Value:
        """`address` needs no alignment, here or in `store`."""
        return Value(self._builder, self._builder.load(self._create_pointer(address, value_type), align=1))

    def store(self, address: Value, value: Value) -> None:
        self._builder.store(value.read(), self._create_pointer(address, value.type), align=1)

    def gather(self, address: Value, indexes: Value, element_type: ir.Type) -> Value:
        """Return the vector of the elements at the signed `indexes` of the array at `address`."""
        count, array = indexes.type.count, self._create_pointer(address, element_type)
        pointers = self._builder.gep(array, [indexes.read()], source_etype=element_type)
        pointers.type = ir.VectorType(array.type, count)  # llvmlite infers a scalar.
        vector_type, mask = ir.VectorType(element_type, count), _create_constant(ir.VectorType(I1, count), 1)
        name = f"llvm.masked.gather.{_get_intrinsic_suffix(vector_type)}.v{count}p0"
        arguments = pointers, I32(1), mask, _create_constant(vector_type, 0)
        return Value(self._builder, self._call_intrinsic(name, vector_type, *arguments))

    def load_byte(self, address: Value) -> Value:
        return self.load(address, I8).extend()

    def store_byte(self, address: Value, value: Operand) -> None:
        self.store(address, self._convert_operand(value).truncate(I8))

    def _call_intrinsic(self, name: str, result_type: ir.Type, *arguments: ir.Value) -> Any:
        function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
        return self._builder.call(self.module.declare_intrinsic(name, fnty=function_type), arguments)

    def call_function(self, address: Value, *arguments: Value) -> Value:
        """Call the kernel at `address`, and return its result."""
        function = self._create_pointer(address, ir.FunctionType(I64, [I64] * len(arguments)))
        return Value(self._builder, self._builder.call(function, [argument.read() for argument in arguments]))

    def compute_square_root(self, value: Value) -> Value:
        name = f"llvm.sqrt.{_get_intrinsic_suffix(value.type)}"
        return Value(self._builder, self._call_intrinsic(name, value.type, value.read()))

    def copy_memory(self, target: Value, source: Value, size: Value) -> None:
        """Copy exactly `size` bytes, with the C library's `memcpy`."""
        pointers = self._create_pointer(target), self._create_pointer(source)
        self._call_intrinsic("llvm.memcpy.p0.p0.i64", ir.VoidType(), *pointers, size.read(), I1(0))

    def prefetch(self, address: Value) -> None:
        """Start loading a cache line into the second-level cache. An invalid address is ignored."""
        self._call_intrinsic("llvm.prefetch.p0", ir.VoidType(), self._create_pointer(address), I32(0), I32(2), I32(1))

    def create_barrier(self, vector: Value) -> Value:
        """Return `vector` unchanged, as a value whose origin LLVM does not analyze."""
        float_type = ir.VectorType(ir.DoubleType(), vector.type.count * vector.type.element.width // 64)
        name = f"llvm.arithmetic.fence.v{float_type.count}f64"
        result = self._call_intrinsic(name, float_type, vector.reinterpret(float_type).read())
        return Value(self._builder, result).reinterpret(vector.type)

    def sum_elements(self, vector: Value) -> Value:
        """Return the sum of the unsigned elements of `vector`."""
        wide_vector = vector.extend(ir.VectorType(I64, vector.type.count))
        name = f"llvm.vector.reduce.add.v{vector.type.count}i64"
        return Value(self._builder, self._call_intrinsic(name, I64, wide_vector.read()))

    def select(self, condition: Value, if_true: Operand, if_false: Operand) -> Value:
        """Return one of two values, without a branch. A constant gets the type of the other value."""
        typed_value = if_true if isinstance(if_true, Value) else self._convert_operand(if_false)
        values = (typed_value.convert_operand(operand) for operand in (if_true, if_false))
        instruction = self._builder.select(condition.read(), *values)
        instruction.set_metadata("unpredictable", self.module.add_metadata([]))  # Else LLVM may use a branch.
        return Value(self._builder, instruction)

    def select_minimum(self, left: Value, right: Operand) -> Value:
        return self.select(left < right, left, right)

    def select_maximum(self, left: Value, right: Operand) -> Value:
        return self.select(left > right, left, right)

    def return_value(self, value: Operand) -> None:
        self._builder.ret(self._convert_operand(value).read())

    def return_if(self, condition: Value, value: Operand) -> None:
        with self.branch_if(condition, is_likely=False):
            self.return_value(value)

    @contextmanager
    def branch_if(self, condition: Value, is_likely: bool | None = None) -> Iterator[None]:
        with self._builder.if_then(condition.read(), is_likely):
            yield

    @contextmanager
    def branch_if_else(self, condition: Value, is_likely: bool | None = None) -> Iterator[tuple[Any, Any]]:
        """Yield two context managers, for the code that runs if `condition` is true and if it is false."""
        with self._builder.if_else(condition.read(), is_likely) as branches:
            yield branches

    @contextmanager
    def loop_forever(self) -> Iterator[Callable[[Value], None]]:
        """Yield a function that leaves the loop if its argument is true."""
        start_block, end_block = self._builder.append_basic_block(), self._builder.append_basic_block()

        def break_if(condition: Value) -> None:
            with self.branch_if(condition):
                self._builder.branch(end_block)

        self._builder.branch(start_block)
        self._builder.position_at_end(start_block)
        yield break_if
        self._builder.branch(start_block)
        self._builder.position_at_end(end_block)

    @contextmanager
    def loop_while(self, get_condition: Callable[[], Value]) -> Iterator[None]:
        with self.loop_forever() as break_if:
            break_if(get_condition() ^ 1)
            yield

    @contextmanager
    def loop_range(self, start: Operand, stop: Operand, step: Operand) -> Iterator[Value]:
        """Yield the index of a loop over `range(start, stop, step)`. `step` must be positive."""
        index = self.create_variable(start)
        with self.loop_while(lambda: index < stop):
            yield index
            index.increment(step)
