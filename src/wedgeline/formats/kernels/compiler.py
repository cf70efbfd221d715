"""Compiles kernels with llvmlite, and calls them through `ctypes`, without the GIL.

- A kernel is compiled in memory by the process that calls it, in about 0.1 s. There is no cache on disk, so
  read-only installations, hosts with different CPUs and simultaneous starts need no handling.
- A kernel uses only LLVM's portable vector instructions, and its result does not depend on the `Target`.
- Nothing checks a kernel's memory accesses. Its docstring states the buffers that it requires, and its one caller
  provides them.

journal/decisions/image-kernels.md compares this with numba and with libraries.
"""

import ctypes
from collections.abc import Callable
from typing import NamedTuple

import llvmlite.binding as llvm

from wedgeline.fork_safety import FORK_LOCK
from wedgeline.formats.kernels.builder import FunctionBuilder, Value

Kernel = Callable[..., int]
KernelGenerator = Callable[..., Value]  # Takes a `FunctionBuilder`, options and arguments, and returns the result.


class Target(NamedTuple):
    """The CPU for which kernels are compiled, in LLVM's terms."""

    cpu_name: str
    features: str
    vector_size: int  # Bytes in a vector register.


_kernels: dict[tuple[object, ...], Kernel] = {}


def _detect_target() -> Target:
    features = llvm.get_host_cpu_features()
    vector_size = 64 if features.get("avx512bw") else 32 if features.get("avx2") else 16
    return Target(llvm.get_host_cpu_name(), features.flatten(), vector_size)


target = _detect_target()  # Tests and benchmarks replace it with a subset of this CPU's features.


def load_kernel(generate_code: KernelGenerator, *options: object) -> Kernel:
    """Return the compiled function, whose arguments and result are 64-bit integers. The first call compiles it.

    The parameters of `generate_code` are a `FunctionBuilder`, then `options`, then the arguments of the kernel.
    """
    key = (generate_code, options, target)
    if key not in _kernels:
        with FORK_LOCK:
            if key not in _kernels:
                _kernels[key] = _compile_kernel(generate_code, options)
    return _kernels[key]


def _compile_kernel(generate_code: KernelGenerator, options: tuple[object, ...]) -> Kernel:
    argument_count = generate_code.__code__.co_argcount - 1 - len(options)
    code = FunctionBuilder(generate_code.__name__, argument_count, target.vector_size)
    code.return_value(generate_code(code, *options, *code.arguments))
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    machine = llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(
        target.cpu_name, target.features, opt=2, jit=True
    )
    module = llvm.parse_assembly(str(code.module), llvm.create_context())
    module.verify()
    # The generators emit vector code themselves, so the only optimization needed is to keep variables in registers.
    passes = llvm.create_new_module_pass_manager()
    passes.add_sroa_pass()
    passes.run(module, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    engine = llvm.create_mcjit_compiler(module, machine)
    engine.finalize_object()
    address = engine.get_function_address(generate_code.__name__)
    # The machine code is never freed, because a daemon thread may be running it while the interpreter exits.
    for resource in (engine, module._context):
        resource.detach()
    kernel: Kernel = ctypes.CFUNCTYPE(ctypes.c_int64, *[ctypes.c_int64] * argument_count)(address)
    return kernel
