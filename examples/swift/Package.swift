// swift-tools-version:5.5
// Untested: no Swift compiler was available. docs/devices.md shows how to build the framework.
import PackageDescription

let package = Package(
    name: "Fogrelay",
    platforms: [.iOS("16.3"), .tvOS("16.3"), .macOS("13.3")],
    products: [.library(name: "Fogrelay", targets: ["Fogrelay"])],
    targets: [
        .binaryTarget(name: "CFogrelay", path: "CFogrelay.xcframework"),
        .target(name: "Fogrelay", dependencies: ["CFogrelay"], linkerSettings: [.linkedLibrary("c++")]),
    ]
)
