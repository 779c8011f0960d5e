#!/usr/bin/python3
"""Other ways to reach the C interface, for lookups only: python_alternatives.py WAY [benchmark flags].

Each replaces a part of the package, and then runs benchmark_python.py, so that all else is the same.
"""

import asyncio
import concurrent.futures
import ctypes
import os
import re
import sys
import tempfile
from pathlib import Path

import benchmark_python as benchmark
import roamtree
from roamtree import _native

INCLUDE = Path(__file__).resolve().parents[1] / "include"
PACKAGE = Path(roamtree.__file__).parent
LIBRARY = str(PACKAGE / "libroamtree_c.so.1")


def use_cffi(compiled=False):
    import cffi
    header = (INCLUDE / "roamtree/c.h").read_text()
    header = re.sub(r"#ifdef __cplusplus.*?#endif|static inline.*?\n}", "", header, flags=re.S)
    ffi = cffi.FFI()
    ffi.cdef(re.sub(r"(?m)^#.*", "", header))
    if compiled:
        ffi.set_source("_compiled", "#include <roamtree/c.h>", include_dirs=[str(INCLUDE)],
                       extra_link_args=[LIBRARY])
        with tempfile.TemporaryDirectory() as folder:
            ffi.compile(folder)
            sys.path.append(folder)
            from _compiled import ffi, lib
    else:
        lib = ffi.dlopen(LIBRARY)
    room = ffi.new("roamtree_result*[1024]")

    def open_client(cluster, *_):
        text = ffi.new("char[]", cluster.encode())
        options = ffi.new("roamtree_client_options*", [ffi.sizeof("roamtree_client_options"), text])
        return lib.roamtree_open(options, ffi.NULL)

    def get(client, queue, tag, arguments):
        key = ffi.from_buffer(arguments[0])
        lib.roamtree_get_async(client, (key, len(key)), ffi.NULL, queue, tag)

    def take(queue, wait_ms):
        for result in room[0:lib.roamtree_queue_take(queue, room, 1024, wait_ms)]:
            value = result.value
            yield (result.tag, result.outcome, ffi.unpack(value.data, value.size), 0, 0, (), (), "", None)
            lib.roamtree_result_free(result)

    vars(_native).update(open=open_client, get=get, take=take, new_queue=lib.roamtree_queue_new,
                         fileno=lib.roamtree_queue_fd)


def use_ctypes():
    from ctypes import POINTER, c_char_p, c_int32, c_size_t, c_uint64, c_void_p

    class Bytes(ctypes.Structure):
        _fields_ = [("data", c_char_p), ("size", c_size_t)]

    class Value(ctypes.Structure):
        _fields_ = [("data", c_void_p), ("size", c_size_t)]

    class Result(ctypes.Structure):
        _fields_ = [("tag", c_uint64), ("outcome", c_int32), ("message", c_char_p), ("value", POINTER(Value))]

    class Options(ctypes.Structure):
        _fields_ = [("size", c_size_t), ("cluster", c_char_p), ("rest", c_uint64 * 4)]

    # PyDLL keeps the interpreter's lock, which is the cheaper way.
    lib = ctypes.PyDLL(LIBRARY)
    lib.roamtree_open.restype = lib.roamtree_queue_new.restype = c_void_p
    lib.roamtree_queue_fd.argtypes = [c_void_p]
    lib.roamtree_get_async.argtypes = [c_void_p, Bytes, c_void_p, c_void_p, c_uint64]
    lib.roamtree_queue_take.argtypes = [c_void_p, c_void_p, c_size_t, c_int32]
    room = (POINTER(Result) * 1024)()

    def get(client, queue, tag, arguments):
        lib.roamtree_get_async(client, Bytes(arguments[0], len(arguments[0])), None, queue, tag)

    def take(queue, wait_ms):
        for pointer in room[:lib.roamtree_queue_take(queue, room, 1024, wait_ms)]:
            result = pointer[0]
            value = result.value[0]
            yield (result.tag, result.outcome, ctypes.string_at(value.data, value.size), 0, 0, (), (), "", None)
            lib.roamtree_result_free(pointer)

    vars(_native).update(
        open=lambda cluster, *_: lib.roamtree_open(ctypes.byref(Options(48, cluster.encode())), None),
        get=get, take=take, new_queue=lib.roamtree_queue_new, fileno=lib.roamtree_queue_fd)


def use_executor():
    """No completion queue in the event loop: blocking calls, on 64 threads."""
    pool, index = concurrent.futures.ThreadPoolExecutor(64), roamtree.Client()
    roamtree.AsyncClient.get = lambda _, key: asyncio.get_running_loop().run_in_executor(pool, index.get, key)


def use_gateway():
    """No binding at all: redis-py's asyncio client, and a gateway at GATEWAY_PORT."""
    import redis.asyncio
    gateway = redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["GATEWAY_PORT"]))
    roamtree.AsyncClient.get = lambda _, key: gateway.get(key)


use = {"extension": lambda: None, "ctypes": use_ctypes, "cffi": use_cffi, "executor": use_executor,
       "cffi-compiled": lambda: use_cffi(compiled=True), "gateway": use_gateway}[sys.argv.pop(1)]
lookups = benchmark.lookups
# This runs after the rows are loaded, and before the clock starts.
benchmark.lookups = lambda prefix, _: use() or lookups(prefix, 0)
benchmark.main()
